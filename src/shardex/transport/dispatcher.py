"""The table of the messages that a node accepts, and from which roles."""

import functools
import operator
from collections.abc import Awaitable, Callable, Iterable
from typing import Annotated, Any, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from shardex.errors import ProtocolError, UnauthorizedError, UnavailableError
from shardex.transport.incomplete_messages import IncompleteMessages
from shardex.transport.messages import TRANSPORT_MESSAGE_TYPES, Message, Request
from shardex.trust.identity import Role


class PeerConnection(Protocol):
    peer_role: Role


ConnectionT = TypeVar("ConnectionT", bound=PeerConnection)
MessageT = TypeVar("MessageT", bound=Message)
RequestT = TypeVar("RequestT", bound=Request[Any])

MAX_FRAME_MESSAGE_COUNT = 1024
_FRAME_LIMITS = msgspec.Meta(min_length=1, max_length=MAX_FRAME_MESSAGE_COUNT)


class _Route(NamedTuple):
    handler: Callable[..., Any]
    roles: frozenset[Role]


class _Tag(msgspec.Struct, array_like=True):
    name: str


def _create_union(member_types: Iterable[type]) -> Any:
    return functools.reduce(operator.or_, member_types)


class Dispatcher(Generic[ConnectionT]):
    def __init__(self) -> None:
        self.backlogged_connections: set[ConnectionT] = set()  # Maintained by the connections.
        self.incomplete_messages = IncompleteMessages()  # Likewise.
        self._message_routes: dict[type, _Route] = {}
        self._request_routes: dict[str, tuple[type, _Route]] = {}
        self._connect_callbacks: list[Callable[[ConnectionT], None]] = []
        self._build_frame_decoder()

    def on_message(
        self, message_type: type[MessageT], handler: Callable[[ConnectionT, MessageT], bool | None], *roles: Role
    ) -> None:
        """Handle `message_type` from `roles`. A ShardexError from `handler` closes the connection.

        `handler` returns True for a message that this node asked for, which exempts it from the rate limit.
        """
        self._message_routes[message_type] = _Route(handler, frozenset(roles))
        self._build_frame_decoder()

    def on_request(
        self, request_type: type[RequestT], handler: Callable[[ConnectionT, RequestT], Awaitable[Any]], *roles: Role
    ) -> None:
        """Answer `request_type` from `roles`. A ShardexError from `handler` is raised in the caller."""
        self._request_routes[request_type.__name__] = (request_type, _Route(handler, frozenset(roles)))

    def on_connect(self, callback: Callable[[ConnectionT], None]) -> None:
        """Call `callback` for each new connection, dialled or accepted, before its first message."""
        self._connect_callbacks.append(callback)

    def announce_connection(self, connection: ConnectionT) -> None:
        for callback in self._connect_callbacks:
            callback(connection)

    def decode_frame(self, frame: bytes | memoryview) -> list[Message]:
        try:
            return self._frame_decoder.decode(frame)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"malformed frame: {error}") from None

    def dispatch_message(self, connection: ConnectionT, message: Message) -> bool:
        handler, roles = self._message_routes[type(message)]
        if connection.peer_role not in roles:
            raise UnauthorizedError(f"role={connection.peer_role} may not send {type(message).__name__}")
        return handler(connection, message) is True

    def dispatch_request(self, connection: ConnectionT, body: msgspec.Raw) -> Awaitable[object]:
        try:
            name = msgspec.msgpack.decode(body, type=_Tag).name
            if name not in self._request_routes:
                raise UnavailableError(f"this node does not answer {name[:64]!r} requests")
            request_type, (handler, roles) = self._request_routes[name]
            if connection.peer_role not in roles:
                raise UnauthorizedError(f"role={connection.peer_role} may not call {name}")
            request: object = msgspec.msgpack.decode(body, type=request_type)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"malformed request: {error}") from None
        response: Awaitable[object] = handler(connection, request)
        return response

    def _build_frame_decoder(self) -> None:
        union = _create_union([*TRANSPORT_MESSAGE_TYPES, *self._message_routes])
        frame_type: Any = Annotated[list[union], _FRAME_LIMITS]  # type: ignore[valid-type]
        self._frame_decoder: msgspec.msgpack.Decoder[list[Message]] = msgspec.msgpack.Decoder(frame_type)
