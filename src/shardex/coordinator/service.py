"""Wires up the coordinator."""

from shardex.accounting.service import create_reader, serve_archive
from shardex.coordinator.accounts import AccountService
from shardex.coordinator.admission import AdmissionService
from shardex.coordinator.catalog import CatalogService
from shardex.coordinator.enrolment import EnrolmentService
from shardex.coordinator.leases import LeaseService
from shardex.coordinator.member_rows import MemberRowWriter
from shardex.coordinator.members import MemberService
from shardex.coordinator.placement.service import PlacementService
from shardex.coordinator.redundancy import RedundancyMonitor
from shardex.coordinator.settler_process import SettlerProcess
from shardex.coordinator.unpublished import UnpublishedNames
from shardex.node.memory import collect_garbage_periodically
from shardex.node.runtime import Node
from shardex.swarm.tracker import Tracker
from shardex.tasks import run_together
from shardex.transport.pool import ConnectionPool
from shardex.trust.api_certificates import ApiAuthority
from shardex.trust.identity import Role


async def run_coordinator(node: Node) -> None:
    """Serve until cancelled. All handlers are registered before the first await, so no connection precedes them."""
    endpoint, registry = node.endpoint, node.registry
    authority = node.directory.load_authority()
    replicas = ConnectionPool(endpoint, Role.REPLICA)

    def dial_replicas(*_: object) -> None:
        replicas.set_addresses(service.address for service in registry.list_services(Role.REPLICA))

    registry.services.add_listener(dial_replicas)
    dial_replicas()
    Tracker(endpoint, node.trust)
    catalog = CatalogService(endpoint, registry)
    unpublished = UnpublishedNames(registry.models, node.data_directory)
    AccountService(endpoint, registry, create_reader(node.store, registry, endpoint), ApiAuthority(authority.identity))
    enrolment = EnrolmentService(endpoint, registry, authority, node.directory.authority_path.read_text())
    leases = LeaseService(endpoint, registry, authority.identity)
    writer = MemberRowWriter(registry.members)
    serve_archive(endpoint, node.data_directory)
    settler = SettlerProcess(node.config, node.data_directory, node.node_id, node.metrics)
    redundancy = RedundancyMonitor(node, replicas.connections, settler.get_metrics)
    admission = AdmissionService(registry, writer, replicas, redundancy.unresponsive_ids)
    MemberService(endpoint, registry, writer, admission, leases)
    placement = PlacementService(node)

    add_metric = node.metrics.add
    add_metric("leases_granted_total", "Trust leases granted.", lambda: leases.granted_count)
    add_metric("certificates_issued_total", "Certificates issued.", lambda: enrolment.issued_count)
    add_metric("admissions_total", "Admission probes passed.", lambda: admission.admitted_count)
    add_metric("admission_mismatches_total", "Admission probes failed.", lambda: admission.mismatch_count)
    add_metric("lease_holders", "Connected nodes that have asked for a lease.", lambda: len(leases.requested_at_s))
    add_metric("placement_leader", "1 if this coordinator runs placement.", lambda: placement.planner is not None)
    add_metric("partition_moves_total", "Partitions given to another gateway.", lambda: placement.takeover.move_count)
    add_metric(
        "uncovered_blocks",
        "Blocks that have no online holder; reported by the placement leader.",
        lambda: planner.uncovered_slot_count if (planner := placement.planner) else 0,
    )
    try:
        await run_together(
            leases.run(list(node.trust.revocations.values())),
            unpublished.run(),
            writer.run(),
            placement.run(),
            catalog.run(),
            settler.run(),
            redundancy.run(),
            collect_garbage_periodically(),
        )
    finally:
        replicas.close()
