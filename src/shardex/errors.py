"""Exceptions. The type says who is at fault; it is preserved across a remote call."""


class ShardexError(Exception):
    """Base class of the errors whose message is written for the user."""


class InvalidInputError(ShardexError):
    """The caller supplied a malformed or unsupported value."""


class TooLargeError(InvalidInputError):
    """The caller supplied a value that exceeds a documented limit."""


class NotFoundError(ShardexError):
    """The named model, shard, request or node is unknown."""


class UnauthorizedError(ShardexError):
    """The caller's key, invitation or role does not permit the operation."""


class InsufficientCreditError(ShardexError):
    """The account cannot cover the cost of the operation."""


class RevokedError(ShardexError):
    """The manifest or its signer is revoked."""


class VerificationError(ShardexError):
    """Data does not match its digest, signature or recomputation."""


class ProtocolError(ShardexError):
    """The peer violated the wire protocol."""


class UnavailableError(ShardexError):
    """A temporary failure with no party at fault; the operation may be retried."""

    is_during_takeover = False  # The duty is moving to another node, so the caller may wait for it.
    is_after_admission = False  # The request had started, so the time until this error was no wait.


class OverloadedError(UnavailableError):
    """A bounded queue or quota is full."""


class NoRouteError(UnavailableError):
    """A block of the model has no reachable member."""


class ConvictedOutputError(UnavailableError):
    """A member was convicted after the request's last record. The output stays unsent, and its charge is reversed."""


class InadmissibleOutputError(UnavailableError):
    """A block's output is outside the manifest's range. The request's prompt may be the cause."""


class OutageError(UnavailableError):
    """The store or the coordinators are lost, or cut off from this node. A stream pauses until they return."""


class LeaseExpiredError(OutageError):
    """The node has no trust lease, so it cannot know whether a manifest is revoked."""


class FencedError(UnavailableError):
    """Another process has taken over this process's duty."""
