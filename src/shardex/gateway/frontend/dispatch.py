"""Selects the scheduler of a request: this gateway's own, or another one.

- A request tries its model's schedulers in a random order, by their `weights`. Where a prefix is worth reusing, the
  order depends only on their chains, the account, the model and the prompt's start, so every gateway finds the same.
- Otherwise the schedulers at other sites come first, so that the loss of a site leaves one half of each stream alive.
- A refusal precedes all output and costs nothing, so the next scheduler is tried: up to MAX_TRY_COUNT, and
  within a budget, or an overload would multiply itself.
- A scheduler that may have failed with its site is tried last, because a silent one takes a second to refuse.
  So is one whose event loop lags while most others are fast.
- While a scheduler is unreachable or its partitions are moving, the request waits. No try begins once it has waited,
  here or at schedulers, for TAKEOVER_TIMEOUT_S.
"""

import asyncio
import bisect
import collections
import math
import random
from collections.abc import Awaitable, Callable, Iterator, Mapping
from typing import NamedTuple, TypeVar

import msgspec
from blake3 import blake3

from shardex.clock import get_monotonic_s
from shardex.errors import NoRouteError, OverloadedError, ShardexError, UnavailableError
from shardex.gateway.frontend.errors import classify_error
from shardex.gateway.frontend.parameters import ChatParameters, CompletionParameters
from shardex.gateway.frontend.scheduler_links import SchedulerLink, SchedulerLinks, UnpaidCredit
from shardex.gateway.frontend.weights import compute_weights, draw_first_scheduler, find_following_schedulers, is_kept
from shardex.gateway.request import OversizedRequestError
from shardex.gateway.streams.local import LocalScheduler
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.trust.identity import Role

TAKEOVER_TIMEOUT_S = 10.0
MEMBER_STALL_TIMEOUT_S = (
    1.5  # A scheduler that is not the only one leaves the wait for silent members to the front end.
)
MIN_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 0.5
MAX_RESTART_COUNT = 3  # Of TAKEOVER_TIMEOUT_S, each after a try that outlasted it and then lost its scheduler or route.
MAX_TRY_COUNT = 4  # Of reachable schedulers, before a request is refused or waits.
# A refused retry spends 1 of a front end's budget. Each request adds to it, as does time.
RETRIES_PER_REQUEST = 0.5
RETRIES_PER_S = 5.0
MAX_RETRY_BUDGET = 50.0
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


class RetryBudget:
    """Bounds the refusals that retries add to an overload, each of which costs two gateways CPU time."""

    def __init__(self) -> None:
        self._balance, self._updated_at_s = MAX_RETRY_BUDGET, get_monotonic_s()

    def add_request(self) -> None:
        self._change_balance(RETRIES_PER_REQUEST)

    def spend_retry(self) -> None:
        self._change_balance(-1.0)

    def is_empty(self) -> bool:
        self._change_balance(0.0)
        return self._balance < 1

    def _change_balance(self, change: float) -> None:
        previous_s, self._updated_at_s = self._updated_at_s, get_monotonic_s()
        balance = self._balance + change + RETRIES_PER_S * (self._updated_at_s - previous_s)
        self._balance = min(MAX_RETRY_BUDGET, max(-RETRIES_PER_S, balance))


class Dispatcher:
    def __init__(self, node: Node, scheduler: LocalScheduler, coverage: Coverage, links: SchedulerLinks) -> None:
        self._node = node
        self._scheduler = scheduler
        self._coverage = coverage
        self._links = links
        self._retry_budget = RetryBudget()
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
        deadline_s, delay_s, restart_count = math.inf, MIN_RETRY_DELAY_S, 0

        has_tried, stall_end_s = False, get_monotonic_s() + MEMBER_STALL_TIMEOUT_S
        self._retry_budget.add_request()

        while True:
            candidates, try_count = self._list_candidates(manifest, affinity_key, is_held), 0
            for key in self._postpone_doubtful(candidates, keeps_first=affinity_key is not None):
                if key in refusals and not refusals[key].is_temporary:
                    continue
                if is_reachable := self._links.get_link(key[0]).is_reachable():
                    if try_count == MAX_TRY_COUNT or (has_tried and self._retry_budget.is_empty()):
                        break
                    if try_count and get_monotonic_s() >= deadline_s:
                        break
                    try_count += 1
                tried_at_s = get_monotonic_s()
                result = await self._try_scheduler(key[0], manifest.manifest_id, serve)
                if not isinstance(result, Refusal):
                    return result
                if isinstance(result.error, NoRouteError) and len(candidates) > 1 and get_monotonic_s() < stall_end_s:
                    result = result._replace(is_temporary=True)
                is_long = _has_lost_work(result) and get_monotonic_s() > tried_at_s + TAKEOVER_TIMEOUT_S
                if is_long and restart_count < MAX_RESTART_COUNT:  # The other schedulers may have recovered meanwhile.
                    refusals = {each: refusal._replace(is_temporary=True) for each, refusal in refusals.items()}
                    deadline_s, restart_count = math.inf, restart_count + 1
                refusals[key] = result
                # A scheduler that is lost, or has lost a block's last holder, may have worked on it for minutes.
                may_have_worked = result.is_temporary or isinstance(result.error, NoRouteError)
                waiting_since_s = get_monotonic_s() if may_have_worked else tried_at_s
                deadline_s = min(deadline_s, waiting_since_s + TAKEOVER_TIMEOUT_S)
                if is_reachable and has_tried:
                    self._retry_budget.spend_retry()
                has_tried |= is_reachable
            # The refusals of former schedulers count only until a present one has been tried.
            current = [refusals[key] for key in candidates if key in refusals] or list(refusals.values())
            if get_monotonic_s() >= deadline_s or not (candidates and _should_wait(current)):
                break
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
            self.require_running(manifest)
        if not candidates:  # The scheduler validates the request, and names the cause.
            return await serve(self._links.get_link(own_id))
        refusal = min(current, key=_rank_refusal)
        is_full = isinstance(refusal.error, OverloadedError)
        if not is_full and own_id not in dict(candidates) and self._scheduler.is_servable(manifest.manifest_id):
            return await serve(
                self._links.get_link(own_id)
            )  # It has no partition of the model, but standbys for every block.
        raise refusal.error

    def list_unpaid_credits(self, account_id: str) -> list[UnpaidCredit]:
        return [each for link in self._links.remote_links if (each := link.unpaid_credits.get(account_id))]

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
        loads = {each: self._links.get_link(each).get_load(manifest_id) for each in counts}
        weights, own_site = compute_weights(counts, loads), self._links.get_site(own_id)
        ranks = {
            each: (not count, bool(own_site) and self._links.get_site(each) == own_site, is_held and each == own_id)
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
        near_ids = find_following_schedulers(best_weights, first_id)
        scheduler_ids.sort(key=lambda each: each not in near_ids)
        return [(each, counts[each]) for each in (first_id, *scheduler_ids)]

    def _update_gateway_ids(self, *_: object) -> None:
        gateway_ids = {each.address.node_id for each in self._node.registry.list_services(Role.GATEWAY)}
        self._gateway_ids = sorted({self._node.node_id, *gateway_ids})

    def _postpone_doubtful(self, candidates: list[tuple[str, int]], keeps_first: bool) -> Iterator[tuple[str, int]]:
        """A link is tested when its turn comes, which may be seconds after `candidates` were ranked."""
        postponed = []
        for index, key in enumerate(candidates):
            link = self._links.get_link(key[0])
            if (link.is_doubtful or link.is_slow) and (index or not keeps_first):
                postponed.append(key)
            else:
                yield key
        yield from postponed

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


def _has_lost_work(refusal: Refusal) -> bool:
    """A scheduler that is lost before it admits the request has only made it wait."""
    is_admitted = isinstance(refusal.error, UnavailableError) and refusal.error.is_after_admission
    return isinstance(refusal.error, NoRouteError) or (refusal.is_temporary and is_admitted)


def _should_wait(refusals: list[Refusal]) -> bool:
    """Among many schedulers some are always moving, which is no reason to wait for a model that is full."""
    full_count = sum(isinstance(each.error, OverloadedError) and not each.is_temporary for each in refusals)
    return sum(each.is_temporary for each in refusals) >= max(1, full_count)


def _rank_refusal(refusal: Refusal) -> int:
    status = classify_error(refusal.error).status
    return _STATUS_ORDER.index(status) if status in _STATUS_ORDER else len(_STATUS_ORDER)
