"""Reserves a request's credit, memory and spool space in steps, so that a generous `max_tokens` costs nothing.

An attempt pauses when it has used its reservation. What follows is the first of these that applies:

| Condition | The request |
|---|---|
| Only an absent member or replica can hold a further position | Waits for it, up to MAX_ABSENCE_WAIT_S |
| No member or replica can hold a further position, or the account cannot pay for the step | Ends, with `length` |
| A member of the route is too small, even when idle | Moves to a larger one, or to another scheduler |
| Every member has room | Continues |
| The wait has cost as much as a recomputation, and other members have room | Moves there |
| Every job of a full member is paused | Waits, unless it is the shortest, which releases its reservation |
| Otherwise | Waits, with its KV cache |

A member with a paused job gets no new one, and a job that fits an idle member is never preempted by a shorter one. So
the longest always advances. See journal/reservation-steps.md.
"""

import asyncio
import bisect
import contextlib
import itertools
from collections.abc import Sequence

from shardex.chain.layout import JobSize
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.request import GenerationRequest, OversizedRequestError
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.route_load import Reservation
from shardex.gateway.scheduler.auditing.replica_status import ReplicaStatus
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.context_limits import ContextLimits
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.billing import Billing
from shardex.node.runtime import Node

STEP_TOKEN_COUNT = 512  # A step costs one round trip to the members. One chat answer in 20 is longer.
POLL_INTERVAL_S = 0.1
MAX_ABSENCE_WAIT_S = 45.0  # For a restart. The waiting request keeps its memory, which others may need.


class Growth:
    def __init__(self, node: Node, directory: Directory, replicas: ReplicaStatus, admission: AdmissionControl) -> None:
        self.pause_count = self.preemption_count = 0
        self._node_id = node.node_id
        self._directory = directory
        self._replicas = replicas
        self._admission = admission
        self._context_limits = ContextLimits(node.registry, replicas)
        self._paused_attempts: list[Attempt] = []  # Those that wait for a member's memory or spool space.

    def require_capacity(self, model: Model, prompt_token_count: int, token_count: int) -> None:
        """Raise OversizedRequestError if even idle members or replicas could not hold the tokens, so a retry fails."""
        position_count = prompt_token_count + token_count - 1
        subject = f"{prompt_token_count} prompt tokens and {token_count} generated ones"
        for block_index, size in enumerate(model.layout.list_job_sizes(position_count, prompt_token_count)):
            if self._directory.is_oversized((model.manifest.manifest_id, block_index), size):
                raise OversizedRequestError(
                    f"{subject} exceed what any member with block_index={block_index} can hold: "
                    f"they need {size.memory_bytes} bytes of memory and {size.spool_bytes} bytes of spool"
                )
        if check := self._replicas.find_oversized_check(model.manifest, position_count):
            raise OversizedRequestError(
                f"{subject} exceed what any replica with block_index={check[0]} can check: "
                f"they need {check[1]} bytes of its max_memory_bytes"
            )

    def plan_first_step(self, model: Model, request: GenerationRequest, is_buffered: bool) -> int:
        """Return the tokens to reserve at admission, or raise like `require_capacity`."""
        prompt_count = len(request.prompt_token_ids)
        if request.is_fully_verified:  # The replicas may add its tokens, and it has few.
            self.require_capacity(model, prompt_count, request.max_tokens)
            return request.max_tokens
        generated_count = len(request.continuation.token_ids) if request.continuation else 0
        token_count = self._plan_local_step(model, request, generated_count)
        if token_count == generated_count:
            token_count += 1  # If only an absent member can hold that, the request waits for a route.
            self.require_capacity(model, prompt_count, token_count)
        # A buffered output cannot move, so it starts at a scheduler that can hold all of it, if there is one.
        if (
            is_buffered
            and token_count < request.max_tokens
            and not self._can_hold_now(model, request, request.max_tokens)
            and self._fits_only_elsewhere(model, request, request.max_tokens)
        ):
            self.require_capacity(model, prompt_count, request.max_tokens)
        return token_count

    async def reserve_step(self, model: Model, request: GenerationRequest, billing: Billing, is_buffered: bool) -> bool:
        """Raise `request.reserved_tokens`, all of which are generated. Return False if the output must end."""
        generated_count, deadline_s = request.reserved_tokens, get_monotonic_s() + MAX_ABSENCE_WAIT_S
        job = self._admission.get_reservation(request)
        while True:
            token_count = self._plan_local_step(model, request, generated_count, job.route.members if job.route else ())
            if not token_count == generated_count < request.max_tokens:
                break
            if not is_buffered and self._fits_only_elsewhere(model, request, generated_count + 1):
                token_count += 1  # It finds no route here, so its front end continues it there.
                break
            if get_monotonic_s() >= deadline_s or not self._can_hold_after_restart(model, request, generated_count + 1):
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        return token_count > generated_count and await billing.extend_reservation(token_count)

    async def extend_attempt(self, attempt: Attempt, job: Reservation, position_count: int) -> None:
        """Continue or end a paused attempt. The caller cancels this once the attempt has ended."""
        sizes = attempt.model.layout.list_job_sizes(position_count, attempt.ticket.prompt_token_count)
        if _list_full_indices(attempt, job, sizes):
            await self._wait_in_place(attempt, job, sizes)
        if not attempt.ended.done():
            job.resize(sizes)
            await attempt.extend_jobs(position_count)

    async def wait_for_room(self, manifest_id: str, sizes: Sequence[JobSize]) -> bool:
        """Wait while other jobs fill every member of a block that could hold its size. Return whether they did."""
        has_waited = False
        while any(self._is_block_full(manifest_id, index, size) for index, size in enumerate(sizes)):
            has_waited = True
            await asyncio.sleep(POLL_INTERVAL_S)
        return has_waited

    def _plan_local_step(
        self, model: Model, request: GenerationRequest, generated_count: int, route_members: Sequence[MemberState] = ()
    ) -> int:
        def is_oversized(token_count: int) -> bool:
            return not self._can_hold_now(model, request, token_count, route_members)

        # Steps end at fixed counts, so a continuation needs only the rest of the credit that its stream had reserved.
        max_count = min(request.max_tokens, (generated_count // STEP_TOKEN_COUNT + 1) * STEP_TOKEN_COUNT)
        if not is_oversized(max_count):
            return max_count
        return generated_count + bisect.bisect_left(range(generated_count + 1, max_count), True, key=is_oversized)

    def _can_hold_now(
        self, model: Model, request: GenerationRequest, token_count: int, route_members: Sequence[MemberState] = ()
    ) -> bool:
        """`route_members` keep running the request even if they take no new job of its model."""
        prompt_count = len(request.prompt_token_ids)
        position_count = prompt_count + token_count - 1
        for index, size in enumerate(model.layout.list_job_sizes(position_count, prompt_count)):
            loaders = self._directory.loaders[model.manifest.manifest_id, index]
            members = itertools.chain(loaders, route_members[index : index + 1])
            if loaders and not any(size.is_within(member.max_job_size) for member in members):
                return False
        with contextlib.suppress(UnavailableError):
            return self._replicas.find_oversized_check(model.manifest, position_count) is None
        return False

    def _can_hold_after_restart(self, model: Model, request: GenerationRequest, token_count: int) -> bool:
        prompt_count = len(request.prompt_token_ids)
        position_count = prompt_count + token_count - 1
        with contextlib.suppress(UnavailableError):  # The only replica that could check it does not answer.
            return self._replicas.find_oversized_check(model.manifest, position_count) is None and not any(
                self._directory.is_oversized((model.manifest.manifest_id, index), size, MAX_ABSENCE_WAIT_S)
                for index, size in enumerate(model.layout.list_job_sizes(position_count, prompt_count))
            )
        return True

    def _fits_only_elsewhere(self, model: Model, request: GenerationRequest, token_count: int) -> bool:
        """Both lengths come from the registry, so the scheduler with the larger one does not send the request back."""
        length, get_length = len(request.prompt_token_ids) + token_count, self._context_limits.get_context_length
        return get_length(model.manifest, self._node_id) < length <= get_length(model.manifest)

    async def _wait_in_place(self, attempt: Attempt, job: Reservation, sizes: Sequence[JobSize]) -> None:
        move_at_s = get_monotonic_s() + job.costs.compute_prompt_cost(attempt.committed_count).idle_s
        self.pause_count += 1
        self._paused_attempts.append(attempt)
        for member in attempt.members:
            member.load.paused_count += 1
        try:
            while not attempt.ended.done() and (indices := _list_full_indices(attempt, job, sizes)):
                is_outgrown = not all(sizes[index].is_within(attempt.members[index].max_job_size) for index in indices)
                has_alternative = all(
                    any(
                        each.has_room(sizes[index])
                        for each in self._list_candidates(job.manifest_id, index, sizes[index])
                    )
                    for index in indices
                )
                if is_outgrown or (has_alternative and get_monotonic_s() >= move_at_s):
                    attempt.end(OverloadedError(f"the member with block_index={indices[0]} cannot extend the job"))
                    return
                for index in indices:
                    self._preempt_if_deadlocked(attempt.members[index])
                await asyncio.sleep(POLL_INTERVAL_S)
        finally:
            self._paused_attempts.remove(attempt)
            for member in attempt.members:
                member.load.paused_count -= 1

    def _preempt_if_deadlocked(self, member: MemberState) -> None:
        attempts = [each for each in self._paused_attempts if member in each.members and not each.ended.done()]
        if attempts and len(attempts) == member.load.job_count:
            self.preemption_count += 1
            shortest = min(reversed(attempts), key=lambda each: each.committed_count)
            shortest.end(OverloadedError(f"every job of member_id={member.member_id} waits for memory"))

    def _is_block_full(self, manifest_id: str, block_index: int, size: JobSize) -> bool:
        members = self._list_candidates(manifest_id, block_index, size)
        return bool(members) and not any(member.has_room(size) for member in members)

    def _list_candidates(self, manifest_id: str, block_index: int, size: JobSize) -> list[MemberState]:
        loaders = self._directory.loaders[manifest_id, block_index]
        return [each for each in loaders if size.is_within(each.max_job_size) and not each.is_unresponsive]


def _list_full_indices(attempt: Attempt, job: Reservation, sizes: Sequence[JobSize]) -> list[int]:
    """Return the blocks whose member cannot raise the job's reservation to `sizes`."""
    return [
        index
        for index, (member, old, new) in enumerate(zip(attempt.members, job.sizes, sizes, strict=True))
        if not member.can_reserve(JobSize(new.memory_bytes - old.memory_bytes, new.spool_bytes - old.spool_bytes))
    ]
