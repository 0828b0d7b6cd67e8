"""What both systems' benchmarks share: the options, the requests, the cores and the report."""

import argparse
import contextlib
import os
import random
import statistics
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks.speculation.prompts import PROMPTS

BLOCK_COUNT = 4
LONG_PROMPT_TOKEN_COUNT = 1155
CONCURRENT_TOKEN_COUNT = 40


class Case(NamedTuple):
    kind: str
    prompt: str
    temperature: float
    seed: int


class Result(NamedTuple):
    case: Case
    token_count: int  # After the first token, as is the duration.
    duration_s: float

    @property
    def rate(self) -> float:
        return self.token_count / self.duration_s


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("model", type=Path)
    parser.add_argument("draft_model", type=Path)
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--mbit-per-s", type=float, default=20)
    parser.add_argument("--core-count", type=int, default=4, help="Of each emulated machine.")
    parser.add_argument("--token-count", type=int, default=64)
    parser.add_argument("--prompt-index", type=int, default=0, help="Selects one of each kind's six prompts.")
    parser.add_argument("--stream-counts", type=int, nargs="*", default=[], help="Also time concurrent requests.")
    return parser


def list_cases(prompt_index: int) -> list[Case]:
    return [
        Case(kind, prompts[prompt_index % len(prompts)], temperature, prompt_index)
        for kind, prompts in PROMPTS.items()
        for temperature in (0, 0.7)
    ]


def list_concurrent_cases(stream_count: int) -> list[Case]:
    """Short prompts, so that the time is mostly that of decoding."""
    prompts = [*PROMPTS["chat"], *PROMPTS["writing"], PROMPTS["code"][0]]
    return [Case("mixed", prompts[index % len(prompts)], 0.7, index) for index in range(stream_count)]


def create_long_prompt() -> list[int]:
    return random.choices(range(100, 1000), k=LONG_PROMPT_TOKEN_COUNT)


def list_machine_cores(machine_index: int, core_count: int) -> list[int]:
    """Machines share cores only if this process has too few."""
    cores = sorted(os.sched_getaffinity(0))
    return [cores[(machine_index * core_count + index) % len(cores)] for index in range(core_count)]


def pin_process(pid: int, cores: list[int]) -> None:
    for thread in psutil.Process(pid).threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


def print_rates(name: str, results: list[Result], suffix: str = "") -> None:
    rates = [result.rate for result in results]
    cells = [f"{case.kind}@{case.temperature:g}={count / duration_s:.1f}" for case, count, duration_s in results]
    print(f"{name}: median {statistics.median(rates):.2f} tokens/s;", *cells, suffix, flush=True)
