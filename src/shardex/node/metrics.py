"""A node's Prometheus metrics. Each value is read when it is scraped, so it costs nothing otherwise."""

from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, NamedTuple

from shardex.errors import UnavailableError

if TYPE_CHECKING:
    from prometheus_client import Metric


class _Source(NamedTuple):
    description: str
    get_value: Callable[[], float]


class _LabelledCounter(NamedTuple):
    description: str
    label_names: Sequence[str]
    counts: dict[tuple[str, ...], int]


class NodeMetrics:
    """A Prometheus collector. It imports prometheus_client only when it is used."""

    def __init__(self) -> None:
        self._sources: dict[str, _Source] = {}
        self._labelled_counters: dict[str, _LabelledCounter] = {}

    def add(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        """Export shardex_`name`: a counter if `name` ends in _total, otherwise a gauge.

        `get_value` is called from another thread, so it must not iterate over a collection that can change.
        """
        self._sources = {**self._sources, f"shardex_{name}": _Source(description, get_value)}

    def add_labelled_counter(
        self, name: str, description: str, label_names: Sequence[str], counts: dict[tuple[str, ...], int]
    ) -> None:
        """Export shardex_`name`, with one series for each key of `counts`, which has its label values."""
        counter = _LabelledCounter(description, label_names, counts)
        self._labelled_counters = {**self._labelled_counters, f"shardex_{name}": counter}

    def collect(self) -> Iterator["Metric"]:
        from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

        for name, source in self._sources.items():
            family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            yield family(name, source.description, source.get_value())
        for name, counter in self._labelled_counters.items():
            metric = CounterMetricFamily(name, counter.description, labels=counter.label_names)
            for label_values, count in dict(counter.counts).items():
                metric.add_metric(label_values, count)
            yield metric

    def serve(self, host: str, port: int) -> Callable[[], None]:
        """Serve these metrics and the process's own over HTTP. Return the function that stops the server."""
        from prometheus_client import CollectorRegistry, ProcessCollector, start_http_server

        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        try:
            server, _ = start_http_server(port, host, registry)
        except OSError as error:
            raise UnavailableError(f"cannot listen on metrics_port={port}: {error}") from None
        return server.shutdown
