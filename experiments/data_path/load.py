"""An open-loop client for /v1/completions. The prototype and the product get the same requests from it.

A stream lasts 25 s on average, so a run would need minutes to become stationary. During `ramp_s`, the client
therefore sends the streams that a stationary system would have open, with their earlier output added to the prompt.
"""

import dataclasses
import re
import select
import socket
import statistics
import time

import msgspec
import numpy as np
from protocol import CONTEXT_LENGTH, SETTLING_S, VOCABULARY_SIZE, count_blocks

MEAN_PROMPT_COUNT, MEAN_OUTPUT_COUNT, LENGTH_SIGMA = 1155, 211, 0.7
FIRST_TOKEN_DEADLINE_S, TOKEN_INTERVAL_S = 2.0, 0.2
POLL_INTERVAL_S = 0.004
_RANKED_BLOCK_COUNTS = (6, 7, 5, 4, 8)  # Gives a request 6.0 blocks on average.
_TOKEN_PATTERN = re.compile(rb'"token_ids":\[([0-9,]+)\]')


@dataclasses.dataclass(slots=True)
class Stream:
    arrival_s: float
    model_index: int
    prompt_ids: list[int]
    output_count: int
    token_ids: list[int] = dataclasses.field(default_factory=list)
    token_times_s: list[float] = dataclasses.field(default_factory=list)
    buffer: bytes = b""
    is_closed: bool = False


def rank_models(model_count):
    """Return the model indexes by popularity."""
    return sorted(range(model_count), key=lambda index: (index // 5, _RANKED_BLOCK_COUNTS.index(count_blocks(index))))


def _draw_quantiles(generator, count):
    """Stratified, so that a short window has the distribution's mean."""
    return (generator.permutation(count) + generator.random(count)) / count


def draw_lengths(generator, count, mean):
    scores = np.array([statistics.NormalDist().inv_cdf(each) for each in _draw_quantiles(generator, count)])
    return np.exp(np.log(mean) - LENGTH_SIGMA**2 / 2 + LENGTH_SIGMA * scores).round().astype(int).clip(1)


def _draw_streams(generator, model_count, times_s, output_counts, extra_prompt_counts=0):
    weights = np.cumsum(1 / np.arange(1, model_count + 1))
    ranks = np.searchsorted(weights / weights[-1], _draw_quantiles(generator, len(times_s)))
    output_counts = output_counts.clip(1, CONTEXT_LENGTH // 2)
    prompt_counts = draw_lengths(generator, len(times_s), MEAN_PROMPT_COUNT) + extra_prompt_counts
    prompt_counts, ranking = prompt_counts.clip(1, CONTEXT_LENGTH - 8 - output_counts), rank_models(model_count)
    return [
        Stream(
            time_s, ranking[rank], generator.integers(VOCABULARY_SIZE, size=prompt_count).tolist(), int(output_count)
        )
        for time_s, rank, prompt_count, output_count in zip(times_s, ranks, prompt_counts, output_counts, strict=True)
    ]


def create_streams(options):
    """Arrivals are a Poisson process, conditioned on its count in the settling time and in the window."""
    generator, token_s = np.random.default_rng(options.seed), max(options.interval_ms / 1000, 0.005)
    count = round(options.rate * MEAN_OUTPUT_COUNT * token_s)
    # The streams that are open at a random instant are biased by their length.
    lengths = draw_lengths(generator, count, MEAN_OUTPUT_COUNT * np.exp(LENGTH_SIGMA**2))
    ages = (lengths * _draw_quantiles(generator, count)).astype(int)
    times_s = options.ramp_s * generator.random(count)
    if token_s * MEAN_OUTPUT_COUNT < options.ramp_s / 2:  # Such streams need no head start.
        times_s = options.ramp_s - token_s * generator.random(count)
    ramp_counts = ((options.ramp_s - times_s) / token_s).astype(int)
    streams = _draw_streams(generator, options.model_count, times_s, lengths - ages + ramp_counts, ages - ramp_counts)
    for start_s, duration_s in ((options.ramp_s, SETTLING_S), (options.window_start_s, options.window_s)):
        count = round(options.rate * duration_s)
        times_s = start_s + duration_s * generator.random(count)
        streams += _draw_streams(
            generator, options.model_count, times_s, draw_lengths(generator, count, MEAN_OUTPUT_COUNT)
        )
    return sorted(streams, key=lambda stream: stream.arrival_s)


def _encode_request(stream, api_key):
    fields = {"model": f"standin-{stream.model_index}", "prompt": stream.prompt_ids, "max_tokens": stream.output_count}
    body = msgspec.json.encode(
        fields | {"temperature": 0, "stream": True, "ignore_eos": True, "return_token_ids": True}
    )
    head = f"POST /v1/completions HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {api_key}\r\n"
    return f"{head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


def _assign_gateways(streams, options):
    """Without affinity, requests take the gateways in turn. With it, each model takes the least loaded one."""
    if not options.affinity:
        return [index % options.gateway_count for index in range(len(streams))]
    loads, gateway_indexes = [0.0] * options.gateway_count, {}
    for rank, model_index in enumerate(rank_models(options.model_count), 1):
        gateway_indexes[model_index] = index = loads.index(min(loads))
        loads[index] += 1 / rank
    return [gateway_indexes[stream.model_index] for stream in streams]


def run_load(streams, options, ports, api_key, start_window):
    """Call `start_window` on time, and return the open sockets at the window's end."""
    requests = [_encode_request(stream, api_key) for stream in streams]
    gateway_indexes, poller, connections = _assign_gateways(streams, options), select.epoll(), {}
    started_at_s, sent_count = time.monotonic(), 0
    while (now_s := time.monotonic() - started_at_s) < options.window_start_s + options.window_s:
        if start_window and now_s >= options.window_start_s:
            start_window = start_window()
        while sent_count < len(streams) and streams[sent_count].arrival_s <= now_s:
            client = socket.socket()
            client.connect(("127.0.0.1", ports[gateway_indexes[sent_count]]))
            client.sendall(requests[sent_count])
            connections[client.fileno()] = client, streams[sent_count]
            poller.register(client, select.EPOLLIN)
            sent_count += 1
        events = poller.poll(0, 4096)
        now_s = time.monotonic() - started_at_s
        for descriptor, _ in events:
            client, stream = connections[descriptor]
            content = client.recv(1 << 16)
            complete, _, stream.buffer = (stream.buffer + content).rpartition(b"\n\n")
            for match in _TOKEN_PATTERN.findall(complete):
                for token in match.split(b","):
                    stream.token_ids.append(int(token))
                    stream.token_times_s.append(now_s)
            if not content or b"[DONE]" in complete or content.startswith((b"HTTP/1.1 4", b"HTTP/1.1 5")):
                stream.is_closed = True
                connections.pop(descriptor)[0].close()
        time.sleep(POLL_INTERVAL_S)
    return [client for client, _ in connections.values()]


def summarize_streams(streams, options):
    """A request of the window is late if any token was late, or was overdue at the end. A refusal is a failure."""
    end_s = options.window_start_s + options.window_s
    measured = [stream for stream in streams if stream.arrival_s >= options.window_start_s]
    failed_count = late_count = 0
    for stream in measured:
        is_incomplete = len(stream.token_ids) < stream.output_count
        times_s = np.array(stream.token_times_s + [end_s] * is_incomplete) - stream.arrival_s
        if is_incomplete and stream.is_closed:
            failed_count += 1
        elif (times_s > FIRST_TOKEN_DEADLINE_S + TOKEN_INTERVAL_S * np.arange(len(times_s))).any():
            late_count += 1
    first_token_s = [stream.token_times_s[0] - stream.arrival_s for stream in measured if stream.token_ids] or [np.nan]
    window_times_s = [[each for each in stream.token_times_s if each >= options.window_start_s] for stream in streams]
    gaps_s = np.concatenate([np.diff(times_s) for times_s in window_times_s if times_s] or [[np.nan]])
    return {
        "on_time_percent": 100 - 100 * (failed_count + late_count) / len(measured),
        "late_count": late_count,
        "failed_count": failed_count,
        "failed_ramp_count": sum(each.is_closed and len(each.token_ids) < each.output_count for each in streams)
        - failed_count,
        "first_token_p50_ms": 1000 * np.median(first_token_s),
        "first_token_p99_ms": 1000 * np.quantile(first_token_s, 0.99),
        "token_gap_mean_ms": 1000 * gaps_s.mean(),
        "token_gap_p99_ms": 1000 * np.quantile(gaps_s, 0.99),
        # Near 1 if the window was stationary.
        "token_ratio": sum(map(len, window_times_s)) / (len(measured) * MEAN_OUTPUT_COUNT),
    }
