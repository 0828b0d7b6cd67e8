"""The secret, independent draw that decides whether a job is checked."""

from blake3 import blake3
from msgspec import Struct

from shardex.audit.rates import REPLICA_MODE_RATES, AuditRates
from shardex.ledger.records import Disposition

SEED_SIZE_BYTES = 32


class AuditEpoch(Struct, frozen=True):
    """One gateway's seed and thresholds. All but `seed` is public at once; `seed` is public once `is_closed`."""

    gateway_id: str
    started_at_s: float  # Unix time.
    seed: bytes
    screen_mode_rates: AuditRates
    screened_blocks: dict[str, tuple[int, ...]]  # Block indices by manifest ID; other blocks are in replica mode.
    is_closed: bool = False  # Every job of the epoch has ended.

    @property
    def seed_digest(self) -> str:
        return blake3(self.seed).hexdigest()

    @property
    def epoch_id(self) -> bytes:
        """The prefix of the IDs of the epoch's tickets."""
        return blake3(self.seed).digest(8)

    def get_rates(self, manifest_id: str, block_index: int) -> AuditRates:
        is_screened = block_index in self.screened_blocks.get(manifest_id, ())
        return self.screen_mode_rates if is_screened else REPLICA_MODE_RATES


def compute_draw(seed: bytes, ticket_id: bytes, block_index: int, member_id: str) -> float:
    """Return the job's draw, uniform in [0, 1)."""
    digest = blake3(ticket_id + block_index.to_bytes(2) + member_id.encode(), key=seed).digest(6)
    return int.from_bytes(digest) / (1 << 48)


def compute_screen_rate(rates: AuditRates, min_rate: float) -> float:
    """Return the probability that `select_check` returns SCREEN."""
    return max(min_rate, rates.total_rate) - rates.replica_rate if rates.uses_screens else 0.0


def select_check(draw: float, rates: AuditRates, min_rate: float = 0.0) -> Disposition:
    """Return the check that `draw` selects. `min_rate` adds checks; in screen mode, only screens."""
    if draw < rates.replica_rate:
        return Disposition.REPLICA
    if draw < max(min_rate, rates.total_rate):
        return Disposition.SCREEN if rates.uses_screens else Disposition.ESCALATION
    return Disposition.UNDRAWN
