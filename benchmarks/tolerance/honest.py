"""Judge and screen honest members on natural and hostile inputs, and count the convictions.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.honest MODEL_DIRECTORY --comparison-count 1000000

A comparison is one call of the production judge on one member's output for one job. Every output is also
screened against another member's. The exit status is 1 if any member is convicted.
"""

import argparse
import contextlib
import functools
import json
import multiprocessing
import os
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from benchmarks.tolerance.inputs import BLOCK_COUNT, EXPERT_FAMILIES, FAMILIES, SEARCHED_FAMILIES, Model
from benchmarks.tolerance.members import Member, create_members
from benchmarks.tolerance.remote import CPU_FEATURES, start_remote_member
from benchmarks.tolerance.ties import measure_max_gap, read_claim
from shardex.audit.judge import judge_jobs
from shardex.audit.score import do_outputs_agree
from shardex.model.arrays import REFERENCE_DTYPE
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.execution.block import Block
from shardex.model.job import JobInput

SCORE_THRESHOLDS = (1e-6, 1e-5, 3e-5, 1e-4, 5e-4, 1e-3, 1e-2, 0.1)
# The share of the comparisons of each family. Long jobs and escalations cost the most.
FAMILY_SHARES = dict.fromkeys(FAMILIES, 0.12) | {"natural": 0.2, "one_token": 0.3, "long": 0.001}
FAMILY_SHARES |= dict.fromkeys(SEARCHED_FAMILIES, 0.01) | {"ties": 0.03}
MAX_NATURAL_GAP = 1e-4  # Between two experts that rounding swaps on a natural input.
BATCH_JOB_COUNT = 64


@dataclass
class Tally:
    counts: Counter[str] = field(default_factory=Counter)
    max_score: float = 0.0
    max_noisy_run_count: int = 0  # The most noisy runs that an acquittal needed.

    def add(self, other: "Tally") -> None:
        self.counts.update(other.counts)
        self.max_score = max(self.max_score, other.max_score)
        self.max_noisy_run_count = max(self.max_noisy_run_count, other.max_noisy_run_count)


class CountingBlock(Block):
    """Records the number of noisy runs that follow each float64 reference."""

    noisy_run_counts: list[int]

    def compute_reference(self, states, matmul, *arguments):
        if states.dtype == REFERENCE_DTYPE:
            self.noisy_run_counts.append(0)
        elif matmul is not np.matmul:
            self.noisy_run_counts[-1] += 1
        return super().compute_reference(states, matmul, *arguments)


def is_split_by_a_tie(block: Block, job: JobInput, *edges: bytes) -> bool:
    """Return whether the two `edges` of `job` claim other experts, which float64 finds within MAX_NATURAL_GAP."""
    claims = [read_claim(block, job, edge) for edge in edges]
    return claims[0] != claims[1] and max(measure_max_gap(block, job, edge) for edge in edges) < MAX_NATURAL_GAP


def compare_members(judge: CountingBlock, members: dict[str, Member], jobs: Sequence[JobInput]) -> Tally:
    tally = Tally()
    judge.noisy_run_counts = []
    outputs = [member(jobs) for member in members.values()]
    for index, name in enumerate(members):
        verdicts = judge_jobs(judge, list(zip(jobs, outputs[index], strict=True)))
        for job, output, screen_output, verdict in zip(jobs, outputs[index], outputs[index - 1], verdicts, strict=True):
            does_agree = do_outputs_agree(judge.manifest, judge.block_index, job, output, screen_output)
            tally.counts["screen_disagreements"] += not does_agree
            if not does_agree and is_split_by_a_tie(judge, job, output, screen_output):
                tally.counts["screen_disagreements_at_ties"] += 1
            tally.counts["unverified"] += verdict.has_unverified_token
            tally.counts["convictions"] += verdict.is_mismatch
            if verdict.is_mismatch:
                print(f"convicted member={name} block_index={judge.block_index}: {verdict.reason}", file=sys.stderr)
        scores = np.array([verdict.score for verdict in verdicts])
        tally.counts.update({f"above_{limit:g}": int((scores > limit).sum()) for limit in SCORE_THRESHOLDS})
        tally.counts["comparisons"] += len(jobs)
        tally.max_score = max(tally.max_score, float(scores.max()))
    tally.counts["inputs"] = len({job.payload for job in jobs})
    tally.max_noisy_run_count = max(judge.noisy_run_counts, default=0)
    return tally


def measure_family(
    model: Model, block_index: int, family: str, comparison_count: int, seed: int, cpu_names: Sequence[str] = ()
) -> Tally:
    generator = np.random.default_rng([seed, block_index, EXPERT_FAMILIES.index(family)])
    block = model.blocks[block_index]
    members = create_members(block, model.tensors, model.create_transformers_block(block), generator)
    judge = CountingBlock(model.manifest, block_index, model.tensors)
    create_jobs = model.create_job_source(block_index, family, generator)
    tally = Tally()
    with contextlib.ExitStack() as stack:
        for name in cpu_names:
            members[name] = stack.enter_context(start_remote_member(model.directory, judge, name))
        while (remaining_count := comparison_count - tally.counts["comparisons"]) > 0:
            jobs = create_jobs(min(BATCH_JOB_COUNT, -(-remaining_count // len(members))))
            tally.add(compare_members(judge, members, jobs))
    return tally


def plan_tasks(comparison_count: int, seed_count: int, first_seed: int = 0) -> Iterator[tuple[int, str, int, int]]:
    """Yield (block index, family, comparison count, seed). The first block takes only token IDs."""
    for family in reversed(EXPERT_FAMILIES):
        block_indices = range(0 if family in ("natural", "one_token", "long") else 1, BLOCK_COUNT)
        count = int(comparison_count * FAMILY_SHARES[family]) // (len(block_indices) * seed_count) + 1
        yield from (
            (index, family, count, seed)
            for seed in range(first_seed, first_seed + seed_count)
            for index in block_indices
        )


load_model = functools.cache(Model)


def run_task(
    directory: Path, dtypes: tuple[str, str], cpu_names: Sequence[str], task: tuple[int, str, int, int]
) -> Tally:
    return measure_family(load_model(directory, *dtypes), *task, cpu_names)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--comparison-count", type=int, default=100_000)
    parser.add_argument("--families", nargs="+", choices=EXPERT_FAMILIES)
    parser.add_argument("--seed-count", type=int, default=1, help="searches per block and searched family")
    parser.add_argument("--first-seed", type=int, default=0, help="to continue an earlier run with other inputs")
    parser.add_argument("--cpu-names", nargs="*", choices=CPU_FEATURES, default=[], help="more compilation targets")
    parser.add_argument("--wire-dtype", choices=["int16", "float32"], default="int16")
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    parser.add_argument("--process-count", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    has_experts = read_config(arguments.model_directory).architecture.experts is not None
    arguments.families = arguments.families or (EXPERT_FAMILIES if has_experts else FAMILIES)
    tasks = [
        task
        for task in plan_tasks(arguments.comparison_count, arguments.seed_count, arguments.first_seed)
        if task[1] in arguments.families
    ]
    dtypes = arguments.wire_dtype, arguments.kv_dtype
    run = functools.partial(run_task, arguments.model_directory, dtypes, arguments.cpu_names)
    tallies: dict[str, Tally] = defaultdict(Tally)
    with ProcessPoolExecutor(arguments.process_count, multiprocessing.get_context("spawn")) as executor:
        for (_, family, _, _), tally in zip(tasks, executor.map(run, tasks), strict=True):
            tallies[family].add(tally)
            tallies["total"].add(tally)
            print(f"{family}: {dict(tallies['total'].counts)}", file=sys.stderr, flush=True)
    for family in (*arguments.families, "total"):
        print(json.dumps({"family": family} | vars(tallies[family])))
    sys.exit(tallies["total"].counts["convictions"] > 0)


if __name__ == "__main__":
    main()
