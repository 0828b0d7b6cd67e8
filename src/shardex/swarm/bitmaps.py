"""Sets of chunk indices, stored as integers so that one operation covers a whole file."""

from collections.abc import Iterable, Iterator


def iterate_indices(mask: int, start_index: int = 0) -> Iterator[int]:
    """Yield the set bits of `mask` in increasing order from `start_index`, then those below it."""
    for part, offset in ((mask >> start_index, start_index), (mask & ((1 << start_index) - 1), 0)):
        remainder = part
        while remainder:
            lowest_bit = remainder & -remainder
            yield offset + lowest_bit.bit_length() - 1
            remainder ^= lowest_bit


def select_rarest(candidate_mask: int, peer_masks: Iterable[int]) -> int:
    """Return the subset of `candidate_mask` that the fewest of `peer_masks` contain."""
    # Bit i of planes[k] is bit k of the count for index i, so each addition counts every index at once.
    planes: list[int] = []
    for peer_mask in peer_masks:
        carry = peer_mask & candidate_mask
        for position, plane in enumerate(planes):
            if not carry:
                break
            planes[position], carry = plane ^ carry, plane & carry
        if carry:
            planes.append(carry)
    for plane in reversed(planes):
        candidate_mask = candidate_mask & ~plane or candidate_mask
    return candidate_mask


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(bits: bytes) -> int:
    return int.from_bytes(bits, "little")
