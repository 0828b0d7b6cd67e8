"""Decides which front end may attach to, continue or close a held choice, and up to which position. It has no I/O.

A choice is one generation, named by its first request ID. Each request that computes some of it is a **part**. Several
front ends can have tokens of it at once, so every step that changes who pays is an update of the choice's `Ownership`:

- An attachment makes its front end the owner, and must name the last part.
- A continuation adds a part. Only the owner may, and only at or after the paid position. That fixes where the
  previous part ends, so no position belongs to two parts.
- A close ends the last part at the paid position. Only the front end with the part's latest replay may, because its
  receipts cover the tokens of all earlier ones. Any other raises the paid position, and leaves the close to that one.

A choice without a stored value has one part, which belongs to the front end that opened it. Every function is
idempotent, so an update with an unknown outcome can be repeated.

For example, A loses its scheduler S after 100 tokens, while the client resumes at B. If B attaches first, A may not
continue, and S pays for the rest. If A continues first, B may not attach at S, whose part ends at 100.
"""

from msgspec import Struct
from msgspec.structs import replace


class Part(Struct, frozen=True, array_like=True):
    request_id: str
    scheduler_id: str  # Empty if the first part's scheduler did not write it.
    start_count: int  # The earlier parts pay for this many tokens.
    closer_id: bytes  # The front end that opened it, or that last got its receipts.


class Ownership(Struct, frozen=True, array_like=True):
    owner_id: bytes  # Random, for one response of one front end.
    parts: tuple[Part, ...]
    paid_count: int = 0  # The tokens that a front end has reported as written. The last part's log may pay for more.
    opening_count: int = 0  # Of the owner, up to the last part. It orders that front end's delayed openings.
    is_closed: bool = False  # No further token of the last part would be paid.

    def find_part(self, request_id: str) -> Part | None:
        return next((each for each in self.parts if each.request_id == request_id), None)

    def is_last_part(self, request_id: str) -> bool:
        return self.parts[-1].request_id == request_id

    def get_end_count(self, request_id: str) -> int:
        """Return up to which token a close of the part pays."""
        pairs = zip(self.parts, self.parts[1:], strict=False)
        return next((later.start_count for part, later in pairs if part.request_id == request_id), self.paid_count)


def create_ownership(first_request_id: str, owner_id: bytes, scheduler_id: str = "") -> Ownership:
    return Ownership(owner_id, (Part(first_request_id, scheduler_id, 0, owner_id),))


def attach_frontend(ownership: Ownership, request_id: str, owner_id: bytes, has_receipts: bool) -> Ownership:
    if not ownership.is_last_part(request_id):
        return ownership
    *parts, last = ownership.parts
    if has_receipts and not ownership.is_closed:
        last = replace(last, closer_id=owner_id)
    return replace(ownership, owner_id=owner_id, parts=(*parts, last), opening_count=0)


def add_part(ownership: Ownership, part: Part, opening_count: int) -> Ownership:
    is_current = part.closer_id == ownership.owner_id and opening_count > ownership.opening_count
    if not is_current or part.start_count < ownership.paid_count or ownership.find_part(part.request_id):
        return ownership
    return Ownership(ownership.owner_id, (*ownership.parts, part), part.start_count, opening_count)


def raise_paid_count(ownership: Ownership, request_id: str, sent_count: int) -> Ownership:
    if ownership.is_closed or not ownership.is_last_part(request_id):
        return ownership
    return replace(ownership, paid_count=max(ownership.paid_count, sent_count))


def close_part(ownership: Ownership, request_id: str, closer_id: bytes, sent_count: int, is_forced: bool) -> Ownership:
    """`is_forced` replaces the part's closer. The caller may write the close if it is the closer afterwards."""
    ownership = raise_paid_count(ownership, request_id, sent_count)
    part = ownership.find_part(request_id)
    if part is None or not (is_forced or part.closer_id == closer_id):
        return ownership
    parts = tuple(replace(part, closer_id=closer_id) if each is part else each for each in ownership.parts)
    return replace(ownership, parts=parts, is_closed=ownership.is_closed or ownership.is_last_part(request_id))
