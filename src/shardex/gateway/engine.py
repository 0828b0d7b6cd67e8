"""Runs a request to its end: admission, reservation, attempts, commit and checks."""

import asyncio
import collections
from collections.abc import Callable

from shardex.accounting.writer import LedgerWriter, Reservation
from shardex.chain.layout import ChainLayout
from shardex.errors import ShardexError
from shardex.gateway.admission import AdmissionControl
from shardex.gateway.auditing.auditor import Auditor
from shardex.gateway.auditing.epochs import Epochs
from shardex.gateway.auditing.full_verification import require_full_verification_capacity, verify_attempts
from shardex.gateway.auditing.judges import Judges
from shardex.gateway.request import GenerationRequest
from shardex.gateway.routing.directory import Directory
from shardex.gateway.routing.router import Router
from shardex.gateway.running.attempt import Model
from shardex.gateway.running.chains import Chains
from shardex.gateway.running.failover import Failover, Generation
from shardex.gateway.running.pricing import compute_max_credit, price_request
from shardex.gateway.running.watchdog import Watchdog
from shardex.ledger.records import JobRecord, RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.tasks import run_periodically, run_together, start_task
from shardex.trust.identity import Role

RELEASE_INTERVAL_S = 0.5
EPOCH_UPDATE_INTERVAL_S = 0.5
DEMAND_REPORT_INTERVAL_S = 5.0


class Engine:
    def __init__(self, node: Node) -> None:
        self.directory = Directory(node.endpoint, node.registry, node.trust, node.config.cell)
        self.epochs = Epochs(node.registry, self.directory, node.node_id)
        self.admission = AdmissionControl()
        self.writer = LedgerWriter(node.store, node.node_id, node.config.cell, self._adopt_checks, self._drop_checks)
        self.judges = Judges(node.endpoint, node.registry, node.trust)
        self.auditor = Auditor(
            self.directory, self.epochs, self.judges, self.writer, node, lambda: self._router.lag_share
        )
        self._node = node
        self._router = Router(self.directory, lambda: self.writer.supervised_member_ids)
        self.chains = Chains(
            node, self.directory, self._router, self.epochs, self.admission, self.auditor.batches.start_now
        )
        self.failover = Failover(node, self.directory, self.chains, self.epochs, self.admission, self.writer)
        self._fully_verified_tasks: set[asyncio.Task[RequestRecord | ShardexError]] = set()
        self._models: dict[str, Model] = {}
        self._demand: collections.Counter[str] = collections.Counter()  # Tokens since the last report.
        node.registry.services.add_listener(lambda *_: self._update_gateways())
        self._update_gateways()

    async def run(self) -> None:
        await run_together(
            self.writer.run(),
            self.admission.run(),
            Watchdog(self.directory, self._router, self.admission, self.chains.attempts.values()).run(),
            run_periodically(self.auditor.releases.send_due, RELEASE_INTERVAL_S),
            run_periodically(self.epochs.update, EPOCH_UPDATE_INTERVAL_S),
            run_periodically(self._report_demand, DEMAND_REPORT_INTERVAL_S),
        )

    def create_request_id(self) -> str:
        return self.writer.create_request_id()

    def is_servable(self, manifest_id: str) -> bool:
        manifest = self._node.registry.get_manifest(manifest_id)
        return manifest is not None and self._router.is_servable(manifest_id, len(manifest.content.blocks))

    async def generate(self, request: GenerationRequest, on_token: Callable[[int], bool]) -> RequestRecord:
        """Pass each token to `on_token` until it returns False, and return once the receipts are durable.

        After a cancellation, the step in flight completes and the work done is paid in the background.
        """
        self._node.trust.require(request.manifest)
        if request.is_fully_verified:
            require_full_verification_capacity(len(self._fully_verified_tasks))
        self._demand[request.manifest.manifest_id] += len(request.prompt_token_ids)
        self.admission.enter(request)
        generation = Generation(request, self._get_model(request.manifest), on_token)
        task = start_task(self._run_generation(generation))
        if request.is_fully_verified:
            self._fully_verified_tasks.add(task)
            task.add_done_callback(self._fully_verified_tasks.remove)
        try:
            result = await asyncio.shield(task)
        finally:
            generation.is_cancelled = True
        if isinstance(result, ShardexError):
            raise result
        return result

    async def _run_generation(self, generation: Generation) -> RequestRecord | ShardexError:
        request = generation.request
        try:
            reservation = await self.writer.reserve(request.account_id, compute_max_credit(request))
            try:
                closed_attempts, error = await self.failover.run_attempts(generation)
                if request.is_fully_verified and error is None:
                    error = await verify_attempts(self.auditor, request, closed_attempts)
                all_jobs = [job for closed in closed_attempts for job in closed.jobs]
                is_tainted = any(closed.is_tainted for closed in closed_attempts)
                record = price_request(request, all_jobs, is_tainted, has_failed=error is not None)
                if all_jobs:
                    await self._commit_record(record, reservation)
            finally:
                self.writer.release(reservation)
            for attempt, jobs, _ in closed_attempts:
                self.auditor.start_checks(attempt, jobs)
        except ShardexError as raised:
            return raised
        finally:
            self.admission.leave(request)
            self._demand[request.manifest.manifest_id] += len(generation.token_ids)
        return error or record

    async def _commit_record(self, record: RequestRecord, reservation: Reservation) -> None:
        try:
            reservation = await self.writer.renew_reservation(reservation)
            await self.writer.commit(record, reservation)
        except ShardexError:
            self.writer.release(reservation)  # A renewed reservation is unknown to the caller.
            self.auditor.abandon_checks(record.jobs)
            raise

    def _get_model(self, manifest: VerifiedManifest) -> Model:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = Model(manifest, ChainLayout(manifest.content))
        return self._models[manifest.manifest_id]

    def _adopt_checks(self, jobs: list[JobRecord]) -> None:
        for job in jobs:
            manifest = self._node.registry.get_manifest(job.signed_receipt.receipt.manifest_id)
            self.auditor.adopt_check(self._get_model(manifest) if manifest else None, job)

    def _drop_checks(self) -> None:
        self.auditor.drop_checks()

    def _update_gateways(self) -> None:
        node = self._node
        gateways = node.registry.list_services(Role.GATEWAY)
        ids = sorted(
            {node.node_id, *(gateway.address.node_id for gateway in gateways if gateway.cell == node.config.cell)}
        )
        self._router.set_gateways(ids.index(node.node_id), len(ids))

    async def _report_demand(self) -> None:
        tokens_per_s = {manifest_id: count / DEMAND_REPORT_INTERVAL_S for manifest_id, count in self._demand.items()}
        self._demand.clear()
        await self._node.registry.report_demand(self._node.node_id, tokens_per_s)
