"""Selects the scheduler of a request: this gateway's own, or another one.

- A request tries its model's schedulers in a random order, by their `weights`. Where a prefix is worth reusing, the
  order depends only on their chains, the account, the model and the prompt's start, so every gateway finds the same.
- Otherwise the schedulers at other sites come first, so that the loss of a site leaves one half of each stream alive.
- A refusal precedes all output and costs nothing, so the next scheduler is tried.
- While a scheduler is unreachable or its partitions are moving, the request waits for up to TAKEOVER_TIMEOUT_S.
"""

import asyncio
import bisect
import collections
import math
import random
from collections.abc import Awaitable, Callable, Mapping
from typing import NamedTuple, TypeVar

import msgspec
from blake3 import blake3

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, ShardexError, UnavailableError
from shardex.gateway.frontend.errors import classify_error
from shardex.gateway.frontend.parameters import ChatParameters, CompletionParameters
from shardex.gateway.frontend.scheduler_links import SchedulerLink, SchedulerLinks
from shardex.gateway.frontend.weights import compute_weights, draw_first_scheduler, is_kept
from shardex.gateway.request import OversizedRequestError
from shardex.gateway.streams.local import LocalScheduler
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.trust.identity import Role

TAKEOVER_TIMEOUT_S = 10.0
MIN_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 0.5
# Beyond this many schedulers, a request skips those that have just refused its model, or an overload would feed itself.
ALWAYS_TRIED_COUNT = 2
FULL_MEMORY_S = 0.25
PROMPT_START_LENGTH = 64  # Characters or token IDs. A later turn of any prompt that is worth reusing repeats them.
_STATUS_ORDER = (429, 503)  # The client gets the refusal that a retry is the most likely to overcome.

ResultT = TypeVar("ResultT")
Serve = Callable[[SchedulerLink], Awaitable[ResultT]]


class Refusal(NamedTuple):
    """A scheduler's failure before any output. The requester pays nothing for it."""

    error: ShardexError
    is_temporary: bool  # The scheduler is unreachable, or a takeover is in progress.


def encode_prompt_start(parameters: ChatParameters | CompletionParameters) -> bytes:
    """Return what all turns of a conversation share. A system prompt alone would send a whole account to one place."""
    if isinstance(parameters, CompletionParameters):
        return msgspec.json.encode([each[:PROMPT_START_LENGTH] for each in parameters.get_prompts()[:1]])
    messages = parameters.messages
    user_index = next((index for index, message in enumerate(messages) if message.role == "user"), 0)
    return msgspec.json.encode(messages[: user_index + 1])


def rank_schedulers(weights: Mapping[str, float], affinity_key: bytes | None) -> list[str]:
    """Weighted rendezvous hashing: each is first in proportion to its weight, and a change moves only its own keys."""

    def compute_cost(scheduler_id: str) -> float:
        if affinity_key is None:
            fraction = random.random()
        else:
            fraction = int.from_bytes(blake3(affinity_key + scheduler_id.encode()).digest(6)) / 2**48
        return -math.log1p(-fraction) / weights[scheduler_id] if weights[scheduler_id] else math.inf

    return sorted(weights, key=compute_cost)


class Dispatcher:
    def __init__(self, node: Node, scheduler: LocalScheduler, coverage: Coverage, links: SchedulerLinks) -> None:
        self._node = node
        self._scheduler = scheduler
        self._coverage = coverage
        self._links = links
        self._full_until_s: dict[tuple[str, str], float] = {}  # By scheduler ID and manifest ID.
        self._open_counts = collections.Counter[str]()  # The requests that a scheduler has, by manifest ID.
        node.registry.services.add_listener(self._update_gateway_ids)
        self._update_gateway_ids()

    async def dispatch_request(
        self,
        manifest: VerifiedManifest,
        account_id: str,
        parameters: ChatParameters | CompletionParameters,
        serve: Serve[ResultT],
        is_held: bool = False,
    ) -> ResultT:
        """`serve` raises only if it has sent nothing. A held stream could outlive this gateway, so that is last."""
        own_id = self._node.node_id
        affinity_key = self._create_affinity_key(account_id, manifest, parameters)
        # By scheduler ID and its chain count, because one that has gained a partition is worth another try.
        refusals: dict[tuple[str, int], Refusal] = {}
        deadline_s, delay_s = math.inf, MIN_RETRY_DELAY_S

        while True:
            candidates = self._list_candidates(manifest, affinity_key, is_held)
            for index, key in enumerate(candidates):
                full_key = key[0], manifest.manifest_id
                is_full = index >= ALWAYS_TRIED_COUNT and get_monotonic_s() < self._full_until_s.get(full_key, 0.0)
                if key in refusals and not refusals[key].is_temporary:
                    continue
                if is_full and key not in refusals:
                    refusals[key] = Refusal(OverloadedError("the model is full"), is_temporary=False)
                    continue
                result = await self._try_scheduler(key[0], manifest.manifest_id, serve)
                if not isinstance(result, Refusal):
                    return result
                refusals[key] = result
                if isinstance(result.error, OverloadedError):
                    self._full_until_s[full_key] = get_monotonic_s() + FULL_MEMORY_S
            deadline_s = min(deadline_s, get_monotonic_s() + TAKEOVER_TIMEOUT_S)
            if get_monotonic_s() >= deadline_s or not any(refusals[key].is_temporary for key in candidates):
                break
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
            self.require_running(manifest)
        if not candidates:  # The scheduler validates the request, and names the cause.
            return await serve(self._links.get_link(own_id))
        refusal = min(map(refusals.__getitem__, candidates), key=_rank_refusal)
        is_full = isinstance(refusal.error, OverloadedError)
        if not is_full and own_id not in dict(candidates) and self._scheduler.is_servable(manifest.manifest_id):
            return await serve(
                self._links.get_link(own_id)
            )  # It has no partition of the model, but standbys for every block.
        raise refusal.error

    def require_running(self, manifest: VerifiedManifest) -> None:
        self._links.require_running()
        self._node.trust.require(manifest)

    def _create_affinity_key(
        self, account_id: str, manifest: VerifiedManifest, parameters: ChatParameters | CompletionParameters
    ) -> bytes | None:
        if len(self._coverage.count_chains(manifest)) < 2 or not self._scheduler.may_reuse_prefixes(manifest):
            return None
        return blake3(f"{account_id} {manifest.manifest_id} ".encode() + encode_prompt_start(parameters)).digest()

    def _list_candidates(
        self, manifest: VerifiedManifest, affinity_key: bytes | None, is_held: bool
    ) -> list[tuple[str, int]]:
        """Return scheduler IDs and chain counts. Unless `is_held`, this gateway is first in its site, to save a hop."""
        counts, own_id, manifest_id = self._coverage.count_chains(manifest), self._node.node_id, manifest.manifest_id
        if affinity_key or len(counts) < 2:
            return [(each, counts[each]) for each in rank_schedulers(counts, affinity_key)]
        step_shares = {each: self._links.get_link(each).get_step_share(manifest_id) for each in counts}
        weights, own_site = compute_weights(counts, step_shares), self._get_site(own_id)
        ranks = {
            each: (not count, bool(own_site) and self._get_site(each) == own_site, is_held and each == own_id)
            for each, count in counts.items()
        }
        scheduler_ids = sorted(rank_schedulers(weights, None), key=ranks.__getitem__)
        best_weights = {each: weights[each] for each in scheduler_ids if ranks[each] == ranks[scheduler_ids[0]]}
        if own_id in best_weights and self._scheduler.is_servable(manifest_id) and is_kept(own_id, weights, counts):
            first_id = own_id
        else:
            index = bisect.bisect_left(self._gateway_ids, own_id)
            first_id = draw_first_scheduler(best_weights, index, len(self._gateway_ids), self._open_counts[manifest_id])
        scheduler_ids.remove(first_id)
        return [(each, counts[each]) for each in (first_id, *scheduler_ids)]

    def _update_gateway_ids(self, *_: object) -> None:
        gateway_ids = {each.address.node_id for each in self._node.registry.list_services(Role.GATEWAY)}
        self._gateway_ids = sorted({self._node.node_id, *gateway_ids})

    def _get_site(self, gateway_id: str) -> str:
        service = self._node.registry.services.rows.get(gateway_id)
        return service.get_site() if service else ""

    async def _try_scheduler(self, scheduler_id: str, manifest_id: str, serve: Serve[ResultT]) -> ResultT | Refusal:
        link = self._links.get_link(scheduler_id)
        self._open_counts[manifest_id] += 1
        try:
            return await serve(link)
        except (UnavailableError, OversizedRequestError) as error:
            self._links.require_running()
            is_temporary = isinstance(error, UnavailableError) and (error.is_during_takeover or not link.is_reachable())
            return Refusal(error.with_traceback(None), is_temporary)
        finally:
            self._open_counts[manifest_id] -= 1


def _rank_refusal(refusal: Refusal) -> int:
    status = classify_error(refusal.error).status
    return _STATUS_ORDER.index(status) if status in _STATUS_ORDER else len(_STATUS_ORDER)
