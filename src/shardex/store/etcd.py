"""The replicated store: a client of an etcd cluster.

A request that is not answered soon is also sent to the next node, and the first answer wins. A transaction may
therefore reach etcd several times, late and in any order. To apply it at most once, each copy is conditional on the
revision of a sequence key that only this client writes, and the copy that runs records its outcome in that key.
An answer with a value that fails its checksum counts as that node's failure. No checksum covers a revision, and each
node evaluates conditions on its own disk, so a read, a watched write, an export and a transaction's outcome each count
only once two nodes agree. That takes up to three round trips, each of which waits for several fsyncs on a slow disk,
so each has its own timeout.
"""

import asyncio
import collections
import contextlib
import itertools
import logging
import os
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar, cast

import grpc
from aetcd import rpc

from shardex.errors import UnavailableError, VerificationError
from shardex.store import checksums, traffic
from shardex.store.checksums import (
    LegacyChecksums,
    add_checksum,
    has_marker,
    is_pair_intact,
    remove_checksum,
    verify_pair,
)
from shardex.store.confirmed_watch import NodeWatch, merge_watches
from shardex.store.credentials import StoreCredentials
from shardex.store.etcd_database import download_confirmed_database
from shardex.store.interface import Entry, Export, Selector, Snapshot, Write, get_key_range, validate_transaction

logger = logging.getLogger(__name__)

# Further calls queue. Without a limit, the resends of slow calls slow the others, until all time out.
MAX_CONCURRENT_READ_COUNT = 16
MAX_CONCURRENT_TRANSACTION_COUNT = 16
MAX_ATTEMPT_COUNT = 12
# Sorts before every printable key, so no selector covers it.
SEQUENCE_KEY_PREFIX = b"\x01sequence/"
# etcd's quota ignores the puts of a nested transaction, so an outer put of this key subjects a call to it.
QUOTA_KEY = b"\x01quota"
_APPLIED, _REFUSED = b"+", b"-"
_ERROR_DELAY_S = 0.05
_MIN_READ_LAG_S = 0.05  # The second node may take twice as long as the first, and at least this much longer.
_WATCH_RETRY_DELAY_S = 0.25
_MAX_WATCH_RETRY_INTERVAL_COUNT = 120
# A node without a leader refuses such a request at once.
REQUIRE_LEADER = (("hasleader", "true"),)
ResultT = TypeVar("ResultT")
# A node that joins fails every TLS handshake on purpose, and gRPC would print each failure to stderr.
os.environ.setdefault("GRPC_VERBOSITY", "ERROR")
# gRPC's own resolver asks the name server for IPv6 even if /etc/hosts has the name, and waits for it.
os.environ.setdefault("GRPC_DNS_RESOLVER", "native")


def open_channel(address: str, credentials: StoreCredentials) -> Any:
    certificate = credentials.certificate_pem.encode()
    options = {
        "grpc.enable_http_proxy": 0,
        "grpc.max_receive_message_length": -1,
        "grpc.initial_reconnect_backoff_ms": 100,
        "grpc.max_reconnect_backoff_ms": 500,
        # A node's name may move. By default, a dial lasts 20 s, and a name is looked up at most every 30 s.
        "grpc.min_reconnect_backoff_ms": 4000,
        "grpc.dns_min_time_between_resolutions_ms": 500,
        "grpc.keepalive_time_ms": 10_000,
        "grpc.keepalive_timeout_ms": 10_000,
        "grpc.use_local_subchannel_pool": 1,
    }
    channel_credentials = grpc.ssl_channel_credentials(credentials.authority_pem.encode(), certificate, certificate)
    return grpc.aio.secure_channel(address, channel_credentials, list(options.items()))


async def read_store_id(channel: Any, timeout_s: float) -> tuple[str, int]:
    """Return the store's ID, or "", and its revision, by a linearizable read on one node. May raise AioRpcError."""
    request = rpc.RangeRequest(key=checksums.STORE_ID_KEY)
    response = await rpc.KVStub(channel).Range(request, timeout=timeout_s, metadata=REQUIRE_LEADER)
    store_id = remove_checksum(response.kvs[0].value) if response.kvs else b""
    return store_id.decode(errors="replace"), response.header.revision


@dataclass
class _Sequence:
    """Orders the transactions of one of a client's concurrent callers."""

    key: bytes
    revision: int = 0


class _Deadline:
    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self.renew()

    def renew(self) -> None:
        self._expiry_s = asyncio.get_running_loop().time() + self._timeout_s

    @property
    def remaining_s(self) -> float:
        return self._expiry_s - asyncio.get_running_loop().time()


class EtcdStore:
    """Implements Store. A client that `is_quota_exempt` can still write to a full store, as freeing space requires."""

    def __init__(
        self, addresses: Sequence[str], credentials: StoreCredentials, timeout_s: float, is_quota_exempt: bool = False
    ) -> None:
        self._quota_operations = [] if is_quota_exempt else [create_put_operation(QUOTA_KEY, b"")]
        self._addresses = addresses
        self._timeout_s = timeout_s
        self._channels = [open_channel(address, credentials) for address in addresses]
        self._stubs = [rpc.KVStub(channel) for channel in self._channels]
        self._preferred_index = random.randrange(len(addresses))
        self._confirming_index = (self._preferred_index + 1) % len(addresses)
        self._has_failed_confirmation = False
        self._legacy = LegacyChecksums()  # Read at the first legacy value.
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT)
        self._idle_sequences: asyncio.LifoQueue[_Sequence] = asyncio.LifoQueue()
        for _ in range(MAX_CONCURRENT_TRANSACTION_COUNT):
            self._idle_sequences.put_nowait(_Sequence(SEQUENCE_KEY_PREFIX + os.urandom(16)))

    async def read(self, *selectors: Selector) -> Snapshot:
        await self._wait_for_turn(self._read_slots.acquire())
        try:
            # etcd orders a transaction as a linearizable read only if it has a range.
            return await self._read_confirmed(selectors or [Selector("")])
        finally:
            self._read_slots.release()

    async def transact(
        self, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str] = ()
    ) -> int | None:
        validate_transaction(conditions, puts, deletes)
        comparisons = [create_comparison(key.encode(), revision) for key, revision in conditions.items()]
        operations = [create_put_operation(key.encode(), value) for key, value in puts.items()]
        operations += [rpc.RequestOp(request_delete_range={"key": key.encode()}) for key in deletes]
        sequence = await self._wait_for_turn(self._idle_sequences.get())
        try:
            return await self._transact_once(sequence, comparisons, operations)
        finally:
            self._idle_sequences.put_nowait(sequence)

    def watch_prefixes(self, prefixes: Sequence[str]) -> AsyncIterator[Write | None]:
        requests = list(map(_create_watch_request, prefixes))
        return merge_watches([_watch_node(channel, requests) for channel in self._channels])

    @contextlib.asynccontextmanager
    async def export_entries(self, scratch_directory: Path) -> AsyncIterator[Export]:
        # Compaction ends a revision after 5 s, and a response is limited to 2 GiB, so ranges cannot read a large store.
        pairs_of_nodes = list(itertools.combinations(range(len(self._channels)), 2))
        attempt_counts: collections.Counter[tuple[int, ...]] = collections.Counter()
        failures = []
        for _ in range(2 * len(self._channels)):  # Each pair twice, because an election fails an intact pair too.
            await self.read()  # Waits for a leader, and selects two nodes that answer, or the only voter.
            answering_indexes = tuple(sorted({self._preferred_index, self._confirming_index}))
            indexes = min([answering_indexes, *pairs_of_nodes], key=attempt_counts.__getitem__)
            attempt_counts[indexes] += 1
            channels = [self._channels[index] for index in indexes]
            async with contextlib.AsyncExitStack() as resources:
                try:
                    revision = max([(await read_store_id(channel, self._timeout_s))[1] for channel in channels])
                    await read_store_id(channels[0], self._timeout_s)  # Waits until it has applied `revision`.
                    download = download_confirmed_database(channels, scratch_directory, revision)
                    database = await resources.enter_async_context(download)
                except (grpc.aio.AioRpcError, VerificationError) as error:
                    reason = error if isinstance(error, VerificationError) else error.details()
                    failures.append(f"{' and '.join(self._addresses[index] for index in indexes)}: {reason}")
                    continue
                pairs = (pair for pair in database.iterate_pairs() if pair.key >= b" ")
                yield Export(database.revision, ((pair.key.decode(), _decode_entry(pair)) for pair in pairs))
                return
        raise UnavailableError(
            f"no two store nodes supplied equal, intact copies: {'; '.join(dict.fromkeys(failures))}"
        )

    async def find_unresponsive_nodes(self, timeout_s: float) -> list[str]:
        selectors = [Selector("")]
        results = await asyncio.gather(
            *(self._read_node(index, selectors, 0, timeout_s) for index in range(len(self._stubs)))
        )
        return [address for address, result in zip(self._addresses, results, strict=True) if isinstance(result, str)]

    async def close(self) -> None:
        for channel in self._channels:
            await channel.close()

    async def _wait_for_turn(self, acquisition: Awaitable[ResultT]) -> ResultT:
        """The call's own timeout starts afterwards, so a call that leaves the queue has time to finish."""
        try:
            async with asyncio.timeout(self._timeout_s):
                return await acquisition
        except TimeoutError:
            raise UnavailableError(f"store call was queued for {self._timeout_s} s behind earlier calls") from None

    async def _read_confirmed(self, selectors: Sequence[Selector]) -> Snapshot:
        """Return entries that two nodes hold at the later of their current revisions.

        A damaged node may have missed a write, so the earlier revision could be stale on both.
        """
        snapshots: dict[int, Snapshot] = {}  # By node index, the latest answer last.
        deadline, loop = _Deadline(self._timeout_s), asyncio.get_running_loop()

        async def read_and_compare(index: int, timeout_s: float) -> tuple[int, Snapshot] | str:
            if snapshots.keys() == {index}:
                is_sole_voter = await self._is_sole_voter(index, timeout_s)
                return (index, snapshots[index]) if is_sole_voter else "no second node confirms"
            started_at_s = loop.time()
            snapshot = await self._read_node(index, selectors, 0, timeout_s)
            if isinstance(snapshot, str):
                return snapshot
            if snapshots.pop(index, None) is None:  # A node's first answer is progress.
                deadline.renew()
            other_answers, snapshots[index] = list(snapshots.items()), snapshot
            if not other_answers:
                was_sole_voter = index == self._preferred_index == self._confirming_index
                if len(self._stubs) == 1 or (was_sole_voter and await self._is_sole_voter(index, timeout_s)):
                    return index, snapshot
                # The next node's attempt compares. If it lags, this error starts the third node's.
                await asyncio.sleep(max(_MIN_READ_LAG_S, loop.time() - started_at_s))
                return "no second node confirms"
            for other_answer in reversed(other_answers):
                if confirmed := await self._compare_answers([other_answer, (index, snapshot)], selectors, timeout_s):
                    return other_answer[0], confirmed
            return "no two nodes agree on a read"

        pair = self._preferred_index, self._confirming_index
        first_index = pair[0] if (pair[0] + 1) % len(self._stubs) == pair[1] else pair[1]  # The other follows it.
        index, (other_index, snapshot) = await self._call_any_node(
            read_and_compare, first_index, deadline, min(2, len(self._stubs))
        )
        pair = (index, other_index) if index == self._preferred_index else (other_index, index)
        self._preferred_index, self._confirming_index = pair
        return cast(Snapshot, snapshot)

    async def _compare_answers(
        self, answers: list[tuple[int, Snapshot]], selectors: Sequence[Selector], timeout_s: float
    ) -> Snapshot | None:
        """`answers` are two nodes' indexes and snapshots. Return the later snapshot if the other node confirms it."""
        (index, earlier), (later_index, later) = sorted(answers, key=lambda answer: answer[1].revision)
        result: Snapshot | str = earlier
        expected_entries = later.entries
        if earlier.revision != later.revision:
            if earlier.entries == later.entries:  # The values agree, so it only confirms that no key has changed since.
                selectors = [selector._replace(keys_only=True) for selector in selectors]
                expected_entries = {key: Entry(b"", entry.revision) for key, entry in later.entries.items()}
            result = await self._read_node(index, selectors, later.revision, timeout_s)
        if isinstance(result, str):
            return None
        if result.entries != expected_entries:
            addresses = self._addresses[index], self._addresses[later_index]
            logger.warning("store nodes %s and %s disagree on a read at revision=%d", *addresses, later.revision)
            return None
        return later

    async def _read_node(
        self, index: int, selectors: Sequence[Selector], revision: int, timeout_s: float
    ) -> Snapshot | str:
        """Return one node's entries at `revision` (0: its latest), or the text of the error."""
        request = rpc.TxnRequest(success=[_create_range_operation(selector, revision) for selector in selectors])
        response = await self._call_node(index, request, timeout_s)
        if isinstance(response, str):
            return response
        entries = {
            pair.key.decode(errors="replace"): _decode_entry(pair)
            for result in response.responses
            for pair in result.response_range.kvs
        }
        return Snapshot(revision or response.header.revision, entries)

    async def _transact_once(self, sequence: _Sequence, comparisons: list[Any], operations: list[Any]) -> int | None:
        if self._has_failed_confirmation:
            # Unconfirmed writes still apply. As heartbeats, they would keep a stalled caller from being replaced.
            await self._confirm_outcome(SEQUENCE_KEY_PREFIX, {})  # That key is absent on every node.
            self._has_failed_confirmation = False
        call_id = os.urandom(8)
        transaction = rpc.TxnRequest(
            compare=comparisons,
            success=[*operations, create_put_operation(sequence.key, call_id + _APPLIED)],
            failure=[create_put_operation(sequence.key, call_id + _REFUSED)],
        )
        while True:
            request = rpc.TxnRequest(
                compare=[create_comparison(sequence.key, sequence.revision)],
                success=[rpc.RequestOp(request_txn=transaction), *self._quota_operations],
                failure=[rpc.RequestOp(request_range={"key": sequence.key})],
            )
            index, response = await self._send(request)
            if response.succeeded:
                suffix = _APPLIED if response.responses[0].response_txn.succeeded else _REFUSED
                outcome = Entry(call_id + suffix, response.header.revision)
            else:  # Another copy of this call ran first, or an abandoned call did. No key: the store was restored.
                outcome = _decode_outcome(response)
            if outcome.value.startswith(call_id) and len(self._stubs) > 1:
                try:
                    outcome = await self._confirm_outcome(sequence.key, {index: outcome})
                except (UnavailableError, asyncio.CancelledError):
                    self._has_failed_confirmation = True
                    raise
            sequence.revision = outcome.revision
            if outcome.value.startswith(call_id):
                return outcome.revision if outcome.value == call_id + _APPLIED else None

    async def _confirm_outcome(self, sequence_key: bytes, outcomes: dict[int, Entry]) -> Entry:
        """Return the entry of `sequence_key` on which two nodes agree. `outcomes` has those known, by node index."""
        request = rpc.TxnRequest(success=[rpc.RequestOp(request_range={"key": sequence_key})])

        async def read_outcome(index: int, timeout_s: float) -> Entry | str:
            if index in outcomes:
                return outcomes[index] if await self._is_sole_voter(index, timeout_s) else "no second node confirms"
            response = await self._call_node(index, request, timeout_s)
            return response if isinstance(response, str) else _decode_outcome(response)

        while len(outcomes) < len(self._stubs):
            deadline = _Deadline(self._timeout_s)
            index, outcome = await self._call_any_node(read_outcome, self._confirming_index, deadline)
            self._confirming_index = index
            if outcome in outcomes.values():
                if len(outcomes) > 1:  # The caller's next read must not go to the node that differs.
                    self._preferred_index = index
                return cast(Entry, outcome)
            if outcomes:
                logger.warning("store node %s disagrees with another on a write's outcome", self._addresses[index])
            outcomes[index] = outcome
        raise UnavailableError(f"no two nodes of store {','.join(self._addresses)} agree on a transaction's outcome")

    async def _is_sole_voter(self, index: int, timeout_s: float) -> bool:
        """Only the survivor of `reset-membership` is, until a second node joins."""
        with contextlib.suppress(grpc.aio.AioRpcError, grpc.aio.UsageError):
            stub = rpc.ClusterStub(self._channels[index])
            return len((await stub.MemberList(rpc.MemberListRequest(), timeout=timeout_s)).members) == 1
        return False

    async def _send(self, request: Any) -> tuple[int, Any]:
        """Return the index of the first node that responds, and its response."""
        self._preferred_index, response = await self._call_any_node(
            lambda index, timeout_s: self._call_node(index, request, timeout_s),
            self._preferred_index,
            _Deadline(self._timeout_s),
        )
        return self._preferred_index, response

    async def _call_any_node(
        self,
        call: Callable[[int, float], Coroutine[Any, Any, Any]],
        index: int,
        deadline: _Deadline,
        min_attempt_count: int = 1,
    ) -> tuple[int, Any]:
        """Run `call(index, timeout_s)` on each node in turn, from `index`, until one returns no error text.

        At least `min_attempt_count` calls run at once.
        """
        attempts: dict[asyncio.Task[Any], int] = {}
        error_count, last_error = 0, "timed out"
        try:
            while (remaining_s := deadline.remaining_s) > 0:
                # The deadline may be renewed, and its expiry cancels the call.
                attempts[asyncio.create_task(call(index, remaining_s + self._timeout_s))] = index
                index = (index + 1) % len(self._stubs)
                if len(attempts) < min_attempt_count:
                    continue
                delay_s = min(remaining_s, self._timeout_s / MAX_ATTEMPT_COUNT)
                finished, _ = await asyncio.wait(attempts, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
                for attempt in finished:
                    attempt_index, result = attempts.pop(attempt), attempt.result()
                    if not isinstance(result, str):
                        return attempt_index, result
                    error_count, last_error = error_count + 1, result
                if finished and error_count > 1:
                    await asyncio.sleep(_ERROR_DELAY_S)
        finally:
            for attempt in attempts:
                attempt.cancel()
        raise UnavailableError(f"store {','.join(self._addresses)} failed for {self._timeout_s} s: {last_error}")

    async def _call_node(self, index: int, request: Any, timeout_s: float) -> Any:
        """Return the response, or the text of the error."""
        try:
            response = await self._stubs[index].Txn(request, timeout=timeout_s, metadata=REQUIRE_LEADER)
            _record_call(request, response)
            await self._verify_response(index, request, response, timeout_s)
            return response
        except VerificationError as error:
            logger.warning("store node %s is damaged: %s", self._addresses[index], error)
            return f"{self._addresses[index]} is damaged: {error}"
        except grpc.aio.AioRpcError as error:
            return str(error.details())
        except grpc.aio.UsageError:
            return "the client is closed"

    async def _verify_response(self, index: int, request: Any, response: Any, timeout_s: float) -> None:
        operations = request.success if response.succeeded else request.failure
        pairs = [
            pair
            for operation, result in zip(operations, response.responses, strict=True)
            if not operation.request_range.keys_only
            for pair in result.response_range.kvs
        ]
        if not self._legacy.revision and not all(has_marker(pair.value) for pair in pairs):
            prefix = checksums.IDENTITY_PREFIX
            identity_request = rpc.RangeRequest(key=prefix, range_end=prefix + b"\xff")
            identity = await self._stubs[index].Range(identity_request, timeout=timeout_s, metadata=REQUIRE_LEADER)
            for pair in identity.kvs:
                verify_pair(pair, self._legacy)
            self._legacy = checksums.decode_legacy_checksums(identity.kvs)
        for pair in pairs:
            verify_pair(pair, self._legacy)


async def _watch_node(channel: Any, requests: list[Any]) -> NodeWatch:
    interval_count = 1  # Until the next call. gRPC leaks about 400 bytes for each failed stream.
    while True:
        with contextlib.suppress(grpc.aio.AioRpcError, grpc.aio.UsageError):
            call, created_count = rpc.WatchStub(channel).Watch(iter(requests), metadata=REQUIRE_LEADER), 0
            try:
                async for response in call:
                    if response.canceled:  # The watch fell behind a compaction.
                        break
                    if events := response.events:
                        traffic.record_message("watch", events[0].kv.key, len(events), response.ByteSize())
                    created_count += response.created
                    if response.created and created_count == len(requests):
                        interval_count = 1
                        yield True
                    for revision, events in itertools.groupby(response.events, lambda event: event.kv.mod_revision):
                        yield _decode_write(revision, list(events))
            finally:
                call.cancel()
        for _ in range(interval_count):
            yield False
            await asyncio.sleep(_WATCH_RETRY_DELAY_S)
        interval_count = min(2 * interval_count, _MAX_WATCH_RETRY_INTERVAL_COUNT)


def _record_call(request: Any, response: Any) -> None:
    if request.compare:
        operations = request.success[0].request_txn.success
        key = operations[0].request_put.key or operations[0].request_delete_range.key
        traffic.record_message("write", key, len(operations), response.ByteSize())
    else:
        traffic.record_message("read", request.success[0].request_range.key, len(request.success), response.ByteSize())


def _create_range_operation(selector: Selector, revision: int) -> Any:
    start_key, end_key = get_key_range(selector)
    request = rpc.RangeRequest(
        key=start_key.encode() or b"\0",
        range_end=end_key.encode() if selector.is_prefix else b"",
        revision=revision,
        min_mod_revision=selector.min_revision,
        limit=selector.limit,
        keys_only=selector.keys_only,
    )
    return rpc.RequestOp(request_range=request)


def _create_watch_request(prefix: str) -> Any:
    start_key, end_key = get_key_range(Selector(prefix, is_prefix=True))
    # `prev_kv` would cost etcd a read for each event and each watcher.
    return rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=start_key.encode(), range_end=end_key.encode()))


def _decode_entry(pair: Any) -> Entry:
    return Entry(remove_checksum(pair.value), pair.mod_revision)


def _decode_outcome(response: Any) -> Entry:
    return _decode_entry(next(iter(response.responses[0].response_range.kvs), rpc.KeyValue()))


def _decode_write(revision: int, events: list[Any]) -> Write | None:
    """Return None, which makes the caller read, unless every value has a correct checksum."""
    pairs = [event.kv for event in events if event.type == rpc.Event.PUT]
    if not all(has_marker(pair.value) and is_pair_intact(pair, LegacyChecksums()) for pair in pairs):
        return None
    return Write(
        Snapshot(revision, {pair.key.decode(): _decode_entry(pair) for pair in pairs}),
        {pair.key.decode(): pair.version for pair in pairs},
        [event.kv.key.decode(errors="replace") for event in events if event.type == rpc.Event.DELETE],
    )


def create_put_operation(key: bytes, value: bytes) -> Any:
    return rpc.RequestOp(request_put={"key": key, "value": add_checksum(key, value)})


def create_exempt_transaction(transaction: Any) -> Any:
    """Nest `transaction`, so that etcd's quota ignores its puts."""
    return rpc.TxnRequest(success=[rpc.RequestOp(request_txn=transaction)])


def create_comparison(key: bytes, revision: int) -> Any:
    return rpc.Compare(key=key, target=rpc.Compare.MOD, result=rpc.Compare.EQUAL, mod_revision=revision)
