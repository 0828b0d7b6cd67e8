"""Random traffic under random faults, compared with balances computed from the clients' own records."""

import asyncio
import collections
import contextlib
import os
import shutil
import time

import pytest

from shardex.accounting import allowances, layout
from shardex.accounting.appender import LogAppender
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state
from shardex.accounting.log import LogTruncatedError
from shardex.accounting.operations import grant_credit
from shardex.errors import InsufficientCreditError, NotFoundError, UnavailableError
from shardex.ledger import accounts
from shardex.ledger.batch import get_job_check_id
from shardex.ledger.pools import PoolDraws
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, Outcome, RequestRecord
from shardex.tasks import run_together
from tests.accounting.simulation import StoreClient, run_simulation
from tests.ledger.builders import create_job, create_resolution

SEED_COUNT = int(os.environ.get("SHARDEX_LEDGER_SEED_COUNT", "5"))
BROKEN_BUILD_SEED_COUNT = max(1, SEED_COUNT // 2)
FAULT_COUNT = 30
FAULT_NAMES = (
    "kill_gateway",
    "kill_coordinator",
    "partition_nodes",
    "pause_node",
    "inject_timeouts",
    "fail_host",
    "race_for_last_credit",
)
MEMBER_IDS = [f"member-{index}" for index in range(8)]
GRANTS = {"large": 10**7, "medium": 20_000, "small": 300}
DISPOSITION_WEIGHTS = {
    Disposition.UNDRAWN: 800,
    Disposition.REPLICA: 190,
}


class Scenario:
    def __init__(self, cooperative, fault_names):
        self.cooperative = cooperative
        self.faults = [getattr(self, name) for name in fault_names]
        self.generator = cooperative.generator
        self.records = []
        self.grants = collections.Counter(GRANTS)
        self.acknowledged_ids = set()
        self.fence_counts = {}  # Of each request's gateway, before the reservation.
        self.unfenced_ids = set()  # The requests that were committed without a fence since then.
        self.outcomes = {}  # A check has the same outcome whichever gateway runs it.
        self.gateways = []

    async def run_with_monitor(self):
        await run_together(self.run_schedule(), self.monitor_conservation())

    async def monitor_conservation(self):
        while True:
            await asyncio.sleep(2)
            violations = (await self.cooperative.reader.check_conservation()).violations
            assert not violations, f"credit is not conserved: {violations}"

    async def run_schedule(self):
        for account_id, credit in GRANTS.items():
            await grant_credit(self.cooperative.store, account_id, credit)
        self.gateways = [await self.cooperative.start_gateway(f"gateway-{index}") for index in range(3)]
        self.coordinators = [self.cooperative.start_coordinator(f"coordinator-{index}") for index in range(2)]
        checker = asyncio.create_task(self.run_checks())
        clients = [asyncio.create_task(self.run_client()) for _ in range(12)]
        for index in range(2 * FAULT_COUNT):
            if index >= FAULT_COUNT and self.has_enough_traffic():
                break
            await self.generator.choice(self.faults)(self.generator.choice([0.5, 3.0, 7.0, 14.0]))
            if index == FAULT_COUNT // 2:
                await self.cooperative.convictions.put(MEMBER_IDS[1], "tampered with a chunk")
        for task in clients:
            assert task.cancel(), task.exception()
        await asyncio.sleep(60)
        assert checker.cancel(), checker.exception()
        await self.check_history()

    def has_enough_traffic(self):
        return True

    async def run_client(self):
        while True:
            await asyncio.sleep(self.generator.expovariate(1.0))
            account_id = self.generator.choice(["large", "large", *GRANTS, MEMBER_IDS[2], TREASURY_ACCOUNT_ID])
            await self.try_request(self.generator.choice(self.gateways), account_id)

    async def race_for_last_credit(self, _):
        await grant_credit(self.cooperative.store, "scarce", 100)
        self.grants["scarce"] += 100
        await asyncio.gather(*(self.try_request(gateway, "scarce") for gateway in 2 * self.gateways))

    async def try_request(self, gateway, account_id):
        with contextlib.suppress(InsufficientCreditError, UnavailableError, TimeoutError):
            async with asyncio.timeout(15):
                await self.run_request(gateway, account_id)

    async def run_request(self, gateway, account_id):
        request_id = gateway.writer.create_request_id()
        self.fence_counts[request_id] = gateway.fenced_count
        reservation = await gateway.writer.reserve(account_id, 40)
        try:
            await asyncio.sleep(self.generator.expovariate(5.0))
            dispositions = self.generator.choices(list(DISPOSITION_WEIGHTS), DISPOSITION_WEIGHTS.values(), k=4)
            jobs = [
                create_job(self.generator.choice(MEMBER_IDS), self.generator.randrange(15), each)
                for each in dispositions
            ]
            record = RequestRecord(request_id, account_id, time.time(), jobs, fee=self.generator.choice([0, 0, 3]))
            self.records.append(record)
            # The checks must start even if the client gives up, as they do in a gateway.
            await asyncio.shield(asyncio.create_task(self.commit_record(gateway, record, reservation)))
        finally:
            gateway.writer.release(reservation)

    async def commit_record(self, gateway, record, reservation):
        with contextlib.suppress(UnavailableError):
            await gateway.writer.commit(record, reservation)
            self.acknowledged_ids.add(record.request_id)
            if gateway.fenced_count == self.fence_counts[record.request_id]:
                self.unfenced_ids.add(record.request_id)
            gateway.open_jobs.extend(job for job in record.jobs if job.disposition.opens_check)

    async def run_checks(self):
        while True:
            await asyncio.sleep(0.5)
            for gateway in self.gateways:
                for job in [job for job in gateway.open_jobs if self.generator.random() < 0.3]:
                    outcome = self.record_outcome(job, self.draw_outcome(job))
                    if outcome is Outcome.CONVICTED:
                        await self.cooperative.convictions.insert(MEMBER_IDS[0], "skipped work")
                    if job in gateway.open_jobs:
                        has_suspension_check = outcome is Outcome.SUSPENDED and self.generator.random() < 0.7
                        if not has_suspension_check:
                            gateway.open_jobs.remove(job)
                        gateway.writer.resolve(create_resolution(job, outcome), has_suspension_check)

    def record_outcome(self, job, outcome):
        """Return the first outcome that was recorded for the job's check."""
        return self.outcomes.setdefault(get_job_check_id(job), outcome)

    def draw_outcome(self, job):
        is_cheating = job.signed_receipt.receipt.member_id == MEMBER_IDS[0] and len(self.outcomes) > 400
        weights = [90, 30 * is_cheating, 2, 3, 2]
        return self.generator.choices([each for each in Outcome if each != Outcome.UNDECIDED], weights)[0]

    async def kill_gateway(self, duration_s):
        index = self.generator.randrange(len(self.gateways))
        self.gateways[index].task.cancel()
        await asyncio.sleep(duration_s)
        self.gateways[index] = await self.cooperative.start_gateway(f"gateway-{index}")

    async def kill_coordinator(self, duration_s):
        index = self.generator.randrange(len(self.coordinators))
        self.coordinators[index].task.cancel()
        await asyncio.sleep(duration_s)
        self.coordinators[index] = self.cooperative.start_coordinator(f"coordinator-{index}")

    async def partition_nodes(self, duration_s):
        nodes = self.generator.sample([*self.gateways, *self.coordinators], self.generator.choice([1, 1, 2, 5]))
        for node in nodes:
            node.store.is_partitioned = True
        await asyncio.sleep(duration_s)
        for node in nodes:
            node.store.is_partitioned = False

    async def pause_node(self, duration_s):
        nodes = self.generator.choice([self.coordinators, [self.generator.choice(self.gateways)]])
        for node in nodes:
            node.store.write_delay_s = 2 * duration_s
        await asyncio.sleep(1)
        for node in nodes:
            node.store.write_delay_s = 0.0
        await asyncio.sleep(duration_s)

    async def pause_one_coordinator(self, duration_s):
        """The other coordinator takes over, and settles further, before the delayed write arrives."""
        await asyncio.sleep(2)
        node = self.generator.choice(self.coordinators)
        node.store.write_delay_s = 2 * duration_s
        await asyncio.sleep(2 * duration_s)
        node.store.write_delay_s = 0.0

    async def inject_timeouts(self, duration_s):
        for node in (*self.gateways, *self.coordinators):
            node.store.timeout_probability = self.generator.choice([0.05, 0.3, 0.6])
        await asyncio.sleep(duration_s)
        for node in (*self.gateways, *self.coordinators):
            node.store.timeout_probability = 0.02

    async def fail_host(self, duration_s):
        host = self.generator.choice(list(self.cooperative.hosts.values()))
        host.is_down = True
        if host is self.cooperative.hosts["host-0"]:
            shutil.rmtree(host.directory, ignore_errors=True)
        await asyncio.sleep(duration_s)
        host.is_down = False

    async def check_history(self):
        reader = self.cooperative.reader
        balances, pending_credit = self.grants.copy(), collections.Counter()
        state_counts, loans = collections.Counter(), collections.Counter()
        for record in self.records:
            try:
                states = await self.cooperative.get_job_states(record.request_id)
            except NotFoundError:
                assert record.request_id not in self.acknowledged_ids, "an acknowledged request is lost"
                continue
            state_counts.update(states)
            balances[record.account_id] -= record.fee
            assert not (record.loan_credit and record.request_id in self.unfenced_ids), "a loan without a fence"
            loans[record.account_id] += record.loan_credit
            for job_index, (job, state) in enumerate(zip(record.jobs, states, strict=True)):
                self.check_job_state(job, state)
                if state in ("pending", "settled"):
                    balances[record.get_payer_id(job_index)] -= job.credit
                    (balances if state == "settled" else pending_credit)[job.signed_receipt.receipt.member_id] += (
                        job.credit
                    )
        for view in await reader.list_balances():
            if view.account_id != TREASURY_ACCOUNT_ID:
                assert balances[view.account_id] >= -loans[view.account_id]
                expected = max(balances[view.account_id], 0), pending_credit[view.account_id]
                assert (view.balance, view.pending_credit) == expected, "a balance differs from the clients' records"
        assert (await reader.get_audit_totals()).job_count == state_counts.total()
        assert len(state_counts) == 3 and min(state_counts.values()) >= 10, "the run had too little traffic"
        await self.check_nothing_remains_open()

    def check_job_state(self, job, state):
        outcome = self.outcomes[get_job_check_id(job)] if job.disposition.opens_check else None
        assert state == "voided" or outcome is not Outcome.CONVICTED
        assert state != "voided" or job.signed_receipt.receipt.member_id in self.cooperative.convictions.rows

    async def check_nothing_remains_open(self):
        totals = (await self.cooperative.reader.check_conservation()).totals
        assert totals["allowances"] == totals["unrefunded"] == 0
        state = decode_state(await self.cooperative.store.read(*CHECKPOINT_SELECTORS))
        assert not any(
            batch.open_check_count for member in state.members.values() for batch in member.settlement_batches
        )
        assert self.cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0


@pytest.fixture
def run_scenario(tmp_path, monkeypatch, caplog):
    caplog.set_level("ERROR")
    monkeypatch.setattr(accounts, "SETTLEMENT_JOB_COUNT", 60)

    def run_seed(seed, fault_names=FAULT_NAMES):
        timeout_s = 600 * (2 if "pause_one_coordinator" in fault_names else 1)  # That fault lasts twice as long.
        run_simulation(
            lambda each: Scenario(each, fault_names).run_with_monitor(), tmp_path, monkeypatch, seed, timeout_s
        )
        assert "payer index" not in caplog.text, "the payer index is incomplete"

    return run_seed


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_credit_matches_the_clients_records_under_faults(run_scenario, seed):
    run_scenario(seed)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_credit_matches_the_clients_records_under_faults_with_pools(run_scenario, monkeypatch, seed):
    monkeypatch.setattr(allowances, "MIN_POOL_WRITER_COUNT", 1)
    monkeypatch.setattr(allowances, "PREFETCH_DIVISOR", 10**9)  # Otherwise allowances would cover most requests.
    draws, draw_credit = [], PoolDraws.draw_credit
    monkeypatch.setattr(PoolDraws, "draw_credit", lambda *arguments: draws.append(draw_credit(*arguments)) or draws[-1])
    run_scenario(seed)
    assert sum(draws) > 100


def test_delayed_checkpoint_of_a_replaced_leader_changes_nothing(run_scenario):
    run_scenario(0, ["pause_one_coordinator"])


@pytest.mark.parametrize("seed", range(BROKEN_BUILD_SEED_COUNT))
@pytest.mark.parametrize(
    ("ignored_prefix", "fault_name"),
    [
        (layout.HEAD_PREFIX, "pause_node"),
        (layout.WITHDRAWALS_PREFIX, "race_for_last_credit"),
        (layout.SUMMARY_KEY, "pause_one_coordinator"),
    ],
)
def test_checker_detects_a_build_without_one_kind_of_condition(
    run_scenario, monkeypatch, ignored_prefix, fault_name, seed
):
    transact = StoreClient.transact

    async def transact_unconditionally(client, conditions, puts, deletes=()):
        conditions = {key: revision for key, revision in conditions.items() if not key.startswith(ignored_prefix)}
        return await transact(client, conditions, puts, deletes)

    monkeypatch.setattr(StoreClient, "transact", transact_unconditionally)
    # LogTruncatedError: the checkpoint went back to before a batch that is already archived.
    with pytest.raises((AssertionError, LogTruncatedError), match=r"credit is not conserved|no longer in the store"):
        run_scenario(seed, [fault_name])


@pytest.mark.parametrize("seed", range(BROKEN_BUILD_SEED_COUNT))
def test_checker_detects_a_build_that_repeats_a_timed_out_write(run_scenario, monkeypatch, seed):
    interpret_conflict = LogAppender._interpret_conflict

    def assume_not_applied(appender, entry, head):
        if interpret_conflict(appender, entry, head):
            appender.head, appender.head_revision = head, entry.revision

    monkeypatch.setattr(LogAppender, "_interpret_conflict", assume_not_applied)
    with pytest.raises(AssertionError, match="credit is not conserved"):
        run_scenario(seed, ["inject_timeouts"])
