"""Cheating on reused prefixes."""

from shardex.member.job import Job
from shardex.model.block import BlockStep
from shardex.testing.behaviors.cheater import Cheater


class StalePrefixUser(Cheater):
    """Extends the KV cache of another conversation, which would save it the memory of this one."""

    def should_skip(self, job: Job) -> bool:
        return job.ticket.cached_token_count > 0 and super().should_skip(job)

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        row_size_bytes = job.loaded.layout.row_sizes_bytes[job.loaded.block_index]
        cache = job.block.create_cache(job.ticket.max_token_count)
        other_conversation = step_input[:row_size_bytes] * job.computed_count
        job.block.run_steps([BlockStep(cache, other_conversation, None)])
        step = job.create_block_step(cache)
        return job.block.run_steps([step])[0]
