"""The simulator's schedulers: moves, takeovers, adoption, and the claims that carry a window across them."""

from shardex.audit.lag import Claim, LagWindow
from shardex.gateway.scheduler.auditing.claims import UPDATE_INTERVAL_S
from shardex.testing.audit_simulation.world import Member, Process, World

TAKEOVER_DELAYS_S = (1.0, 5.0)  # For a closed connection, and for a silent gateway.
ADOPTION_DELAY_S = 5.0
MAX_ARRIVAL_DELAY_S = 8.0  # A member may lack a coordinator for a while. Most connect far sooner.
MIRROR_DELAY_S = 0.1

_Row = dict[Member, Claim]


class Gateways:
    """Gateway 0 owns every member at first. A crashed gateway returns, empty, when its log is adopted."""

    def __init__(self, world: World) -> None:
        self.down_indices: set[int] = set()
        self._world = world
        self._members = [member for holders in world.holders for member in holders]
        self._rows: list[_Row] = [self._create_row(index, {}) for index in range(world.scenario.gateway_count)]
        self._mirrored_rows = list(self._rows)  # What the other gateways have received.
        self._publishing_indices: set[int] = set()

    def move_members(self, members: list[Member], gateway_index: int) -> None:
        world = self._world
        for member in members:
            if (previous_index := member.scheduler_index) != gateway_index:
                member.scheduler_index = gateway_index
                member.arrives_at_s = world.now_s + MAX_ARRIVAL_DELAY_S * world.gateway_random.random() ** 8
                member.windows[previous_index].resolve_check(self)
                member.windows[previous_index].end_ownership()
                member.windows[gateway_index].block_until_resolved(self)
                member.windows[gateway_index].start_ownership()
                for index, row in enumerate(self._mirrored_rows):
                    member.windows[previous_index].apply_claim(index, None)
                    if index != gateway_index:
                        member.windows[gateway_index].apply_claim(index, row.get(member))
                self.update_claims(previous_index)
                world.resume_process(self._confirm_claim(member, gateway_index), UPDATE_INTERVAL_S + MIRROR_DELAY_S)
        self.update_claims(gateway_index)

    def select_gateway(self, default_index: int) -> int:
        """Return another running gateway, if there is one."""
        indices = sorted(set(range(len(self._rows))) - self.down_indices - {default_index})
        return self._world.gateway_random.choice(indices) if indices else default_index

    def crash_gateway(self, gateway_index: int, has_saved_edges: bool) -> Process:
        """The caller ends the gateway's requests, which opens their provisional checks."""
        world = self._world
        self.down_indices.add(gateway_index)
        takeover_delay_s = world.gateway_random.choice(TAKEOVER_DELAYS_S)
        yield 0.0
        checks = [check for check in world.open_checks if check.gateway_index == gateway_index]
        for check in checks:
            check.stop()
        yield takeover_delay_s
        successor_index = self.select_gateway(gateway_index)
        self.move_members([each for each in self._members if each.scheduler_index == gateway_index], successor_index)
        yield ADOPTION_DELAY_S - takeover_delay_s
        adopter_index = self.select_gateway(gateway_index)
        self.down_indices.remove(gateway_index)
        for member in self._members:
            passed_check_count = member.windows[gateway_index].passed_check_count
            member.windows[gateway_index] = window = LagWindow()
            window.passed_check_count = passed_check_count
            for index, row in enumerate(self._mirrored_rows):
                if member.scheduler_index == gateway_index != index:
                    window.apply_claim(index, row.get(member))
        for check in checks:
            check.restart_at_adopter(adopter_index, has_saved_edges)
        for index in (adopter_index, gateway_index):
            self._write_row(index, self._create_row(index, {}), self._members)
            self.update_claims(index)

    def update_claims(self, gateway_index: int) -> None:
        """Call this whenever the gateway's row may change. Polling would make simulated years too slow."""
        if gateway_index not in self._publishing_indices:
            self._publishing_indices.add(gateway_index)
            self._world.resume_process(self._publish_claims(gateway_index), UPDATE_INTERVAL_S)

    def _create_row(self, gateway_index: int, stored_row: _Row) -> _Row:
        claims = {each: each.windows[gateway_index].create_claim(stored_row.get(each)) for each in self._members}
        claims |= {each: Claim(True) for each in self._members if each.scheduler_index == gateway_index}
        return {member: claim for member, claim in claims.items() if claim}

    def _publish_claims(self, gateway_index: int) -> Process:
        requested_members: list[Member] = []
        while gateway_index not in self.down_indices:
            stored_row = self._rows[gateway_index]
            row = self._create_row(gateway_index, stored_row)
            renewals = {
                member: claim
                for member in requested_members
                if member.scheduler_index != gateway_index and (claim := member.windows[gateway_index].create_renewal())
            }
            if members := [each for each in self._members if each in renewals or row.get(each) != stored_row.get(each)]:
                self._write_row(gateway_index, row | renewals, members)
            if not (counted_members := [member for member, claim in row.items() if not claim.is_exclusive]):
                break
            requested_members = [each for each in counted_members if each.windows[each.scheduler_index].needs_renewal()]
            yield UPDATE_INTERVAL_S + MIRROR_DELAY_S * bool(requested_members)
        self._publishing_indices.remove(gateway_index)

    def _write_row(self, gateway_index: int, row: _Row, written_members: list[Member]) -> None:
        self._rows[gateway_index] = row
        self._world.resume_process(self._mirror_row(gateway_index, row, written_members), MIRROR_DELAY_S)

    def _mirror_row(self, gateway_index: int, row: _Row, written_members: list[Member]) -> Process:
        self._mirrored_rows[gateway_index] = row
        for member in written_members:
            if member.scheduler_index != gateway_index:
                member.windows[member.scheduler_index].apply_claim(gateway_index, row.get(member))
        yield from ()

    def _confirm_claim(self, member: Member, gateway_index: int) -> Process:
        member.windows[gateway_index].resolve_check(self)
        yield from ()
