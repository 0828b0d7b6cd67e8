"""Breaks the node processes that have this directory on PYTHONPATH. SHARDEX_TEST_DEFECTS names the defects.

The harness's own process is not broken, so its scans and downloads still verify.
"""

import asyncio
import os
import sys
from unittest import mock


def skip_verification_on_read():
    from shardex.cache.stored_shard import StoredShard, hash_leaf

    read_chunk = StoredShard._try_read_chunk

    def read_without_verification(shard, chunk_index, destination):
        leaf = read_chunk(shard, chunk_index, destination)
        return hash_leaf(destination) if shard.is_complete else leaf

    mock.patch.object(StoredShard, "_try_read_chunk", read_without_verification).start()


def download_directly_into_cache():
    from shardex.cache.stored_shard import StoredShard

    mock.patch.object(StoredShard, "_staging_path", StoredShard.cache_path).start()


def extend_lease_duration():
    """Only a member that is cut off breaks P3.

    While its renewal is overdue it dials no coordinator, and it never requests a signed lease: a new connection may
    pass the partition's filters and deliver the revocation.
    """
    from shardex.errors import UnavailableError
    from shardex.transport.endpoint import Endpoint
    from shardex.trust import state
    from shardex.trust.identity import Role

    connect, extend_lease, trust_states = Endpoint.connect, state.TrustState.extend_lease, set()

    def record_renewal(trust, requested_at_s):
        trust_states.add(trust)
        extend_lease(trust, requested_at_s)

    async def connect_unless_overdue(endpoint, host, port, role=None, node_id=None):
        if role == Role.COORDINATOR and any(0 < trust.lease_remaining_s < 40 for trust in trust_states):
            raise UnavailableError("the lease renewal is overdue")
        return await connect(endpoint, host, port, role, node_id)

    mock.patch.object(state, "LEASE_DURATION_S", 45.0).start()
    mock.patch.object(state.TrustState, "extend_lease", record_renewal).start()
    mock.patch.object(Endpoint, "connect", connect_unless_overdue).start()
    mock.patch("shardex.node.link.SIGNED_LEASE_MARGIN_S", 0.0).start()


def keep_serving_revoked_blocks():
    mock.patch("shardex.trust.state.TrustState.require", lambda *_: None).start()
    mock.patch("shardex.member.worker.Worker.remove_block", lambda *_: None).start()


def fail_attempts_while_marked():
    """A cause for which the gateway has no rule: it lasts while its data directory has the file `broken`."""
    from shardex.gateway.scheduler.running.chains import Chains

    start_attempt = Chains.start_attempt

    def start_unless_marked(chains, *arguments):
        if (chains._node.data_directory / "broken").exists():
            raise RuntimeError("injected")
        return start_attempt(chains, *arguments)

    mock.patch.object(Chains, "start_attempt", start_unless_marked).start()


def convict_without_mismatch():
    from shardex.replica.judging import Judge

    answer_jobs, has_convicted = Judge.answer_jobs, False

    async def convict_first_member(judge, connection, request):
        nonlocal has_convicted
        verdicts = await answer_jobs(judge, connection, request)
        # The registry lags, and convicting one member per concurrent call would leave the models without chains.
        if not (has_convicted or judge._node.registry.convictions.rows):
            has_convicted = True
            await judge._node.registry.convict(request.evidence[0].signed_receipt.receipt.member_id, "defect", b"")
        return verdicts

    mock.patch.object(Judge, "answer_jobs", convict_first_member).start()


def never_convict():
    from shardex.audit.verdict import Verdict
    from shardex.replica.judging import Judge

    async def pass_all_jobs(judge, connection, request):
        return [Verdict(False, False, 0.0, "")] * len(request.evidence)

    mock.patch.object(Judge, "answer_jobs", pass_all_jobs).start()


def acknowledge_before_commit():
    from shardex.accounting.writer import LedgerWriter
    from shardex.tasks import start_task, wait_for_event

    commit = LedgerWriter.commit
    delayed_commits = {}  # By request ID: the event that ends the delay, and the task.

    async def commit_later(writer, record, is_due):
        await wait_for_event(is_due, 2)
        await commit(writer, record, None)

    async def return_at_once(writer, record, reservation, is_sent=None):
        if previous := delayed_commits.pop(record.request_id, None):  # A request's records must stay in order.
            previous[0].set()
            await asyncio.shield(previous[1])
        if any(job.disposition.opens_check for job in record.jobs):  # A resolution must follow its commit.
            return await commit(writer, record, reservation, is_sent)
        is_due = asyncio.Event()
        delayed_commits[record.request_id] = is_due, start_task(commit_later(writer, record, is_due))
        return 0

    mock.patch.object(LedgerWriter, "commit", return_at_once).start()


def commit_twice():
    from shardex.accounting.writer import LedgerWriter

    commit = LedgerWriter.commit

    async def repeat_commit(writer, record, reservation, is_sent=None):
        await commit(writer, record, reservation, is_sent)
        return await commit(writer, record, None, is_sent)

    mock.patch.object(LedgerWriter, "commit", repeat_commit).start()


def alter_streamed_tokens():
    from shardex.gateway.frontend.sink import ChoiceSink

    add_token = ChoiceSink.add_token

    def add_altered_token(sink, token_id):
        return add_token(sink, token_id ^ (token_id % 16 == 0))

    mock.patch.object(ChoiceSink, "add_token", add_altered_token).start()


def record_streams_every_second():
    """It breaks no promise, and lets a short stream have an interim record."""
    mock.patch("shardex.gateway.scheduler.running.generation.INTERIM_RECORD_INTERVAL_S", 1.0).start()


DEFECTS_BY_ROLE = {
    "member": [
        skip_verification_on_read,
        download_directly_into_cache,
        extend_lease_duration,
        keep_serving_revoked_blocks,
    ],
    "replica": [convict_without_mismatch, never_convict, skip_verification_on_read],
    "gateway": [
        acknowledge_before_commit,
        commit_twice,
        alter_streamed_tokens,
        record_streams_every_second,
        fail_attempts_while_marked,
    ],
}


def get_role():
    match sys.orig_argv[1:]:
        case ["-m", "shardex.cli.fork_server"]:
            return "member"
        case ["-m", "shardex.cli.node_main", directory, *_]:
            return os.path.basename(directory).partition("-")[0]
    return None


for defect in DEFECTS_BY_ROLE.get(get_role(), []):
    if defect.__name__ in os.environ["SHARDEX_TEST_DEFECTS"].split(","):
        defect()
