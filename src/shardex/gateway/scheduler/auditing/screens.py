"""Has another member recompute a drawn job.

A partition has too few holders of a block to be unpredictable, so a screener is any member of the co-op that has
passed the block's probe, and whose capacity did not select the block. Its scheduler relays the screen, and the job's
gateway records and checks it.
"""

import asyncio
import collections
import itertools
import random
from collections.abc import Container, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from shardex.audit.draw import compute_draw
from shardex.audit.evidence import Evidence
from shardex.audit.policy import MIN_RETRY_DELAY_S, OUTER_EDGE_ROUND_COUNT
from shardex.audit.rates import MIN_SCREENER_COUNT
from shardex.chain.checks import SCREEN_SALT, RunScreen
from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S, BlockKey
from shardex.errors import NoRouteError, ProtocolError, ShardexError, TooLargeError, UnavailableError
from shardex.gateway.epochs import Epochs
from shardex.gateway.scheduler.auditing.evidence import list_adopted_edge_sizes_bytes
from shardex.gateway.scheduler.auditing.locations import MemberLocations
from shardex.gateway.scheduler.auditing.relay import BetweenSchedulersError, Relay
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.edges import Edge, compute_edge_digest, prepare_job_input
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.ledger.receipt import Receipt, SignedReceipt, verify_receipt
from shardex.registry.records import BlockId, MemberRecord
from shardex.registry.registry import Registry
from shardex.transport.connection import MIN_BYTES_PER_S
from shardex.transport.file_buffer import FileBuffer, cast_to_field

MIN_SCREEN_TIMEOUT_S = 1.5
MAX_SCREENER_ATTEMPT_COUNT = 4
_SIGNATURE_SIZE_BYTES = 64  # Ed25519.
_random = random.SystemRandom()


class Screen(NamedTuple):
    evidence: Evidence  # The screener's own signed job.
    is_drawn: bool  # A replica checks the screen itself.


class Screeners:
    def __init__(self, registry: Registry, directory: Directory, locations: MemberLocations, gateway_id: str) -> None:
        self._registry = registry
        self._directory = directory
        self._locations = locations
        self._gateway_id = gateway_id
        self._admitted_ids = collections.defaultdict[BlockId, set[str]](set)
        self._admitted_blocks: dict[str, tuple[BlockId, ...]] = {}  # By member ID.
        registry.members.add_listener(self._index_member)
        for member_id, record in registry.members.rows.items():
            self._index_member(member_id, record)

    def iterate_members(self, key: BlockKey) -> Iterator[MemberState]:
        """Yield the members that can run the block. For those of other schedulers, that lags by several seconds."""
        registry = self._registry
        for member_id in self._admitted_ids.get(BlockId(*key), ()) if self._locations.is_mirrored else ():
            member, record = self._directory.get_member(member_id), registry.members.rows[member_id]
            if (scheduler_id := registry.get_scheduler_id(record)) == self._gateway_id:
                if key in member.usable_blocks:
                    yield member
            elif (
                scheduler_id
                and scheduler_id not in registry.outages.rows
                and record.is_online
                and member_id not in registry.suspensions.rows
                and not member.is_convicted
            ):
                yield member

    def list_screened_blocks(self) -> dict[str, tuple[int, ...]]:
        """Return the indices of this scheduler's blocks that have enough screeners, by manifest ID."""
        screened_blocks: dict[str, tuple[int, ...]] = {}
        for key in sorted(key for key, members in self._directory.loaders.items() if members):
            # One of them is the job's own member.
            if any(itertools.islice(self.iterate_members(key), MIN_SCREENER_COUNT, None)):
                screened_blocks[key[0]] = (*screened_blocks.get(key[0], ()), key[1])
        return screened_blocks

    def _index_member(self, member_id: str, record: MemberRecord | None) -> None:
        for block in self._admitted_blocks.get(member_id, ()):
            self._admitted_ids[block].discard(member_id)
        self._admitted_blocks[member_id] = record.admitted_blocks if record and record.may_screen else ()
        for block in self._admitted_blocks[member_id]:
            self._admitted_ids[block].add(member_id)


async def run_screen(
    relay: Relay,
    pool: Screeners,
    epochs: Epochs,
    model: Model,
    screened: Evidence,
    route_ids: Container[str],
    temporary_directory: Path,
) -> Screen | None:
    """Return the result of a screener chosen uniformly, or None if the block lacks screeners that answer.

    Members of the job's route are excluded, because one of them holds the output and could copy it.
    """
    receipt, job = screened.signed_receipt.receipt, screened.create_job_input()
    members = pool.iterate_members((receipt.manifest_id, receipt.block_index))
    screeners = [member for member in members if member.member_id != receipt.member_id]
    pool_size = len(screeners)
    screeners = [member for member in screeners if member.member_id not in route_ids and not member.is_unresponsive]
    for _ in range(min(len(screeners), MAX_SCREENER_ATTEMPT_COUNT)):
        if pool_size < MIN_SCREENER_COUNT:
            break
        screener = screeners.pop(_random.randrange(len(screeners)))
        try:
            ticket_id, epoch = epochs.open_ticket()
        except UnavailableError:
            break
        try:
            request = RunScreen(ticket_id, receipt.manifest_id, receipt.block_index, job)
            evidence = await _call_screener(relay, screener, model, request, receipt, temporary_directory)
        except TooLargeError:  # A second draw would favor colluders with more memory, or a faster link.
            break
        except ShardexError as error:
            pool_size -= isinstance(error, BetweenSchedulersError | NoRouteError)  # It was listed, but is absent.
            if not isinstance(error, BetweenSchedulersError):
                relay.back_off(screener)
            continue
        finally:
            epochs.close_ticket(epoch)
        draw = compute_draw(epoch.seed, ticket_id, receipt.block_index, screener.member_id)
        return Screen(evidence, draw < epoch.screen_mode_rates.replica_rate)
    return None


async def load_screen(relay: Relay, model: Model, signed: SignedReceipt) -> Evidence | None:
    """Return an adopted screen with the edges that its gateway saved, or None once no gateway has them."""
    with relay.watch_members([signed.receipt.member_id]):
        failed_round_count = 0
        while failed_round_count < OUTER_EDGE_ROUND_COUNT:
            has_absent_gateway = relay.has_absent_gateway()
            if evidence := await _fetch_screen(relay, model, signed):
                return evidence
            failed_round_count = 0 if has_absent_gateway else failed_round_count + 1
            await asyncio.sleep(MIN_RETRY_DELAY_S)
    return None


async def _fetch_screen(relay: Relay, model: Model, signed: SignedReceipt) -> Evidence | None:
    receipt = signed.receipt

    async def fetch_edge(edge_index: int, digest: bytes) -> bytes:
        for size_bytes in list_adopted_edge_sizes_bytes(model, receipt, edge_index):
            edge = await relay.fetch_saved_edge(receipt.ticket_id, edge_index, size_bytes)
            if edge and await compute_edge_digest(edge, receipt.salt) == digest:
                return cast_to_field(edge)
        return b""

    if not (input_edge := await fetch_edge(receipt.block_index, receipt.input_digest)):
        return None
    output_edge = await fetch_edge(receipt.block_index + 1, receipt.output_digest)
    return Evidence(signed, input_edge, output_edge) if output_edge else None


async def _call_screener(
    relay: Relay,
    screener: MemberState,
    model: Model,
    request: RunScreen,
    receipt: Receipt,
    temporary_directory: Path | None = None,
) -> Evidence:
    layout, index = model.layout, receipt.block_index
    size_bytes = layout.get_edge_size_bytes(index + 1, receipt.token_count, receipt.prompt_token_count)
    compute_s = receipt.token_count * layout.parameter_counts[index] / MIN_MULTIPLICATIONS_PER_S
    transfer_s = (len(request.job.payload) + size_bytes) / MIN_BYTES_PER_S
    request = replace(request, job=prepare_job_input(request.job, size_bytes, temporary_directory))
    reply_size_bytes = size_bytes + _SIGNATURE_SIZE_BYTES
    timeout_s = MIN_SCREEN_TIMEOUT_S + compute_s + transfer_s
    output: Edge = await relay.call_member(screener, request, timeout_s, reply_size_bytes)
    if len(output) != reply_size_bytes:
        raise ProtocolError(f"the screen has {len(output)} bytes; expected {reply_size_bytes}")
    signature = bytes(output[size_bytes:])
    if isinstance(output, FileBuffer):
        output.truncate(size_bytes)
    else:
        output = output[:size_bytes]
    digests = [await compute_edge_digest(edge, SCREEN_SALT) for edge in (request.job.payload, output)]
    signed = SignedReceipt(request.create_receipt(screener.member_id, layout, *digests), signature)
    verify_receipt(signed)
    return Evidence(signed, request.job.payload, cast_to_field(output))
