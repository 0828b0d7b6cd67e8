"""The replica process: it seeds shards, judges jobs and probes, and checks tamper reports."""

import contextlib
import functools

from shardex.accounting.service import serve_archive
from shardex.chain.checks import (
    EndTransfer,
    GetBacklog,
    GetJudgeStatus,
    JudgeJobs,
    JudgeProbe,
    JudgeTokens,
    ReplayBlock,
    ReserveTransfer,
    SelectTokens,
    WithdrawJob,
)
from shardex.node.evidence import ReadEvidence, answer_read
from shardex.node.runtime import Node
from shardex.replica.block_pool import BlockPool
from shardex.replica.chunk_audit import ChunkAuditor
from shardex.replica.judge_queue import JudgeQueue
from shardex.replica.judging import Judge
from shardex.replica.prefix_cache import PrefixCache
from shardex.replica.selecting import TokenSelectionService
from shardex.replica.storage import ReplicaStorage
from shardex.replica.transfer_budget import TransferBudget
from shardex.tasks import run_periodically, run_together
from shardex.trust.identity import Role

_BLOCK_SWEEP_INTERVAL_S = 5.0
_MIN_QUEUE_SIZE_BYTES = 8 << 20
_TENSOR_COPY_COUNT = 2  # While a tensor is decoded, its message is in memory too.
_BLOCK_SHARE_OF_MEMORY, _QUEUE_SHARE_OF_MEMORY = 3 / 4, 1 / 8
_MAX_PREFIX_SHARE_OF_MEMORY = 1 / 4  # Taken from the blocks' share while they leave it unused.


async def run_replica(node: Node) -> None:
    """Serve until cancelled."""
    storage = ReplicaStorage(node)
    memory_bytes = node.config.get_usable_memory_bytes()
    prefixes = PrefixCache(int(_MAX_PREFIX_SHARE_OF_MEMORY * memory_bytes))
    blocks = BlockPool(
        node,
        int(_BLOCK_SHARE_OF_MEMORY * memory_bytes),
        prefixes.limit_size,
        storage.release_spare_block,
        node.config.get_check_memory_limit_bytes(),
    )
    max_queued_bytes = max(_MIN_QUEUE_SIZE_BYTES, int(_QUEUE_SHARE_OF_MEMORY * memory_bytes))

    def get_spare_bytes() -> int:
        return blocks.get_spare_bytes() // _TENSOR_COPY_COUNT

    transfers = TransferBudget(max_queued_bytes, get_spare_bytes)
    queue = JudgeQueue(blocks.hold_block, node.config.get_core_count(), max_queued_bytes, get_spare_bytes)
    blocks.get_queued_bytes = lambda: _TENSOR_COPY_COUNT * queue.queued_size_bytes
    with contextlib.closing(queue):
        judge = Judge(node, queue, prefixes)
        node.endpoint.on_request(GetBacklog, judge.answer_backlog, Role.GATEWAY)
        node.endpoint.on_request(GetJudgeStatus, judge.answer_status, Role.GATEWAY)
        node.endpoint.on_request(ReserveTransfer, transfers.answer_reservation, Role.GATEWAY)
        node.endpoint.on_message(EndTransfer, transfers.handle_end, Role.GATEWAY)
        node.endpoint.on_request(JudgeJobs, judge.answer_jobs, Role.GATEWAY)
        node.endpoint.on_message(WithdrawJob, judge.handle_withdrawal, Role.GATEWAY)
        node.endpoint.on_request(JudgeProbe, judge.answer_probe, Role.COORDINATOR)
        node.endpoint.on_request(ReplayBlock, judge.answer_replay, Role.GATEWAY)
        node.endpoint.on_request(JudgeTokens, judge.answer_tokens, Role.GATEWAY)
        node.endpoint.on_request(ReadEvidence, functools.partial(answer_read, node), Role.GATEWAY, Role.REPLICA)
        selection = TokenSelectionService(node, blocks.hold_block)
        node.endpoint.on_request(SelectTokens, selection.answer_selections, Role.GATEWAY)
        ChunkAuditor(node)
        serve_archive(node.endpoint, node.data_directory)
        node.metrics.add("judged_jobs_total", "Jobs and probes replayed.", lambda: queue.judged_count)
        node.metrics.add("judged_positions_total", "Positions of judged jobs.", lambda: judge.position_count)
        node.metrics.add(
            "reused_positions_total", "Judged positions with a kept KV cache.", lambda: prefixes.reused_position_count
        )
        node.metrics.add("prefix_cache_bytes", "KV caches kept for later checks.", lambda: prefixes.size_bytes)
        node.metrics.add("selected_tokens_total", "Tokens selected or scored.", lambda: selection.selected_count)
        node.metrics.add("mismatches_total", "Jobs judged wrong.", lambda: judge.mismatch_count)
        node.metrics.add("judge_queue_jobs", "Jobs that await a verdict.", lambda: queue.queued_count)
        node.metrics.add("judge_queue_bytes", "Tensors that await a verdict.", lambda: queue.queued_size_bytes)
        node.metrics.add("loaded_blocks", "Blocks in memory.", lambda: len(blocks))
        await run_together(
            storage.run(),
            run_periodically(blocks.drop_unused_blocks, _BLOCK_SWEEP_INTERVAL_S),
        )
