"""A node's Prometheus metrics. Each value is read when it is scraped, so it costs nothing otherwise."""

from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, NamedTuple

from shardex.errors import UnavailableError

if TYPE_CHECKING:
    from prometheus_client import Metric


class _Source(NamedTuple):
    description: str
    get_value: Callable[[], float]


class NodeMetrics:
    """A Prometheus collector. It imports prometheus_client only when it is used."""

    def __init__(self) -> None:
        self._sources: dict[str, _Source] = {}

    def add(self, name: str, description: str, get_value: Callable[[], float]) -> None:
        """Export shardex_`name`: a counter if `name` ends in _total, otherwise a gauge.

        `get_value` is called from another thread, so it must not iterate over a collection that can change.
        """
        self._sources = {**self._sources, f"shardex_{name}": _Source(description, get_value)}

    def collect(self) -> Iterator["Metric"]:
        from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

        for name, source in self._sources.items():
            family = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            yield family(name, source.description, source.get_value())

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
