"""Decides which chunk to offer to which peer. This module performs no I/O.

The uploader chooses, at the moment that it has bandwidth, so no choice grows stale in a queue.
"""

import functools
import itertools
import operator
import random

from shardex.swarm.bitmaps import iterate_indices, select_rarest
from shardex.swarm.messages import MAX_CANDIDATE_COUNT
from shardex.swarm.transfer import Link, Transfer

STARVATION_TIMEOUT_S = 1.25  # Longer than the time between a peer's updates.
REPEAT_DOUBLING_TIME_S = 0.4
RANDOM_PEER_PROBABILITY = 0.2
UNDERREPLICATION_FACTOR = 4


def select_offer(
    transfer: Transfer, ready_links: list[Link], is_origin: bool, now_s: float
) -> tuple[Link, tuple[int, ...]] | None:
    """Return one of `ready_links` and the candidates to offer it: first the chunk that the fewest peers have."""
    peer_masks = [link.peer_mask | link.offered_mask for link in transfer.links if not link.is_peer_complete]
    offerable_masks = {link: transfer.held_mask & ~(link.peer_mask | link.offered_mask) for link in ready_links}
    if is_origin and transfer.is_complete:
        transfer.seen_mask = functools.reduce(operator.or_, peer_masks, transfer.seen_mask)
        replicated_mask = transfer.seen_mask & ~_select_underreplicated(transfer, peer_masks)
        _withhold_seen_chunks(offerable_masks, replicated_mask, now_s)
    if not (union_mask := functools.reduce(operator.or_, offerable_masks.values(), 0)):
        return None
    rarest_mask = select_rarest(union_mask, peer_masks)
    chunk_index = next(iterate_indices(rarest_mask, transfer.start_index))
    links = [link for link, mask in offerable_masks.items() if mask >> chunk_index & 1]
    link = random.choice(links) if is_origin else _select_link(links)
    if transfer.seen_mask >> chunk_index & 1:
        link.has_repeat_allowance = False
        link.repeat_count += 1
    candidates = itertools.chain(
        iterate_indices(offerable_masks[link] & rarest_mask, chunk_index),
        iterate_indices(offerable_masks[link] & ~rarest_mask, chunk_index),
    )
    return link, tuple(itertools.islice(candidates, MAX_CANDIDATE_COUNT))


def _select_link(links: list[Link]) -> Link:
    """Prefer the peer with the fewest chunks. A peer can understate its count, so some choices are random."""
    if random.random() < RANDOM_PEER_PROBABILITY:
        return random.choice(links)
    return min(links, key=lambda link: link.peer_mask.bit_count())


def _select_underreplicated(transfer: Transfer, peer_masks: list[int]) -> int:
    """Once every chunk has been sent, return the rarest ones if far fewer peers have them than have the mean chunk.

    They probably went to peers that do not upload, and would be lost with the origin.
    """
    if transfer.seen_mask != transfer.chunk_map.full_mask:
        return 0
    rarest_mask = select_rarest(transfer.seen_mask, peer_masks)
    chunk_index = next(iterate_indices(rarest_mask))
    holder_count = max(1, sum(mask >> chunk_index & 1 for mask in peer_masks))
    mean_holder_count = sum(mask.bit_count() for mask in peer_masks) / transfer.chunk_map.chunk_count
    return rarest_mask if holder_count * UNDERREPLICATION_FACTOR < mean_holder_count else 0


def _withhold_seen_chunks(offerable_masks: dict[Link, int], seen_mask: int, now_s: float) -> None:
    """Leave chunks that are already in the swarm to the members, except for peers that no member supplies.

    Such a peer's allowance grows exponentially, so a short gap in its supply costs the origin only a few chunks.
    """
    has_unseen_chunks = any(mask & ~seen_mask for mask in offerable_masks.values())
    for link in offerable_masks:
        doubling_count = (now_s - link.supplied_at_s - STARVATION_TIMEOUT_S) / REPEAT_DOUBLING_TIME_S
        if not has_unseen_chunks and doubling_count > 0:
            link.has_repeat_allowance = link.repeat_count < 2 ** min(int(doubling_count), 32)
        if not link.has_repeat_allowance:
            offerable_masks[link] &= ~seen_mask
