"""Authentication, request bodies, and the limits that keep one account from exhausting a gateway."""

import asyncio
import math
import re
import time
from collections import Counter, defaultdict

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, OverloadedError, TooLargeError, UnauthorizedError, UnavailableError
from shardex.gateway.frontend.errors import BodyTimeoutError, ForbiddenError
from shardex.gateway.frontend.parameters import MAX_BODY_SIZE_BYTES
from shardex.registry.access import find_api_key, is_api_key_uncertain
from shardex.registry.records import ApiKeyRecord
from shardex.registry.registry import Registry
from shardex.shared_query import SharedQuery
from shardex.trust.state import LEASE_DURATION_S

BODY_TIMEOUT_S = 30.0
MAX_OPEN_BODY_BYTES_PER_ACCOUNT = 128 << 20
UNCOUNTED_DECODED_BYTES = 16 << 10  # Of each request. The limit of open requests bounds their sum.
# What decoding allocates for each of these characters, which begin a container or a further value.
_DECODED_BYTES_BY_CHARACTER = {b"{": 200, b"[": 96, b",": 48}
_MAX_DECODED_BYTES_PER_BYTE = 48
# In a field's string, those characters are only text. The exception is a call's `arguments`, which is decoded again.
_TEXT_FIELD_PATTERN = re.compile(rb'"(?!arguments")\w++":\s*+"(?:[^"\\]++|\\.)*+"')
_WIDE_CHARACTER_PATTERN = re.compile(rb"[\xf0-\xf4]|\\u[dD][89abAB]")  # Its string takes 4 bytes per character.
MAX_RUNNING_QUERY_COUNT = 8
KEY_CONFIRMATION_INTERVAL_S = 2.0
KEY_CONFIRMATION_TIMEOUT_S = 3.0


def get_api_key(request: web.Request) -> str | None:
    scheme, _, api_key = request.headers.get("Authorization", "").partition(" ")
    return api_key.strip() if scheme.lower() == "bearer" else request.headers.get("X-Api-Key")


def authenticate_request(registry: Registry, request: web.Request) -> ApiKeyRecord:
    if (api_key := get_api_key(request)) is None:
        raise UnauthorizedError("the request needs the header `Authorization: Bearer KEY` or `X-Api-Key: KEY`")
    if (caller := find_api_key(registry, api_key)) is None:
        raise UnauthorizedError("the API key is unknown to this co-op")
    if caller.expires_at_s is not None and time.time() >= caller.expires_at_s:
        raise UnauthorizedError("the API key has expired")
    if is_api_key_uncertain(registry, api_key):  # No coordinator may be running to expire it.
        raise UnauthorizedError("the API key has expired, because the store lost writes")
    return caller


class KeyMirrorAge:
    """Bounds the age of the mirror of API keys. That of a paused or cut-off gateway still has the deleted ones."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._confirmed_at_s = -math.inf
        self._shared_confirmation = SharedQuery(self._refresh_keys)

    @property
    def is_expired(self) -> bool:
        return get_monotonic_s() - self._confirmed_at_s > LEASE_DURATION_S

    async def authenticate_new_key(self, request: web.Request) -> ApiKeyRecord:
        """For a key that the mirror lacks, because it may have been created a moment ago."""
        if get_api_key(request) is not None:
            await self.confirm_keys()
        return authenticate_request(self._registry, request)

    async def confirm_keys(self) -> None:
        """A confirmation that outlasts this call still counts, so a slow store does not expire the mirror."""
        try:
            async with asyncio.timeout(KEY_CONFIRMATION_TIMEOUT_S):
                await self._shared_confirmation.get_result()
        except (TimeoutError, UnavailableError):
            raise UnavailableError("the store is unavailable, so this gateway cannot confirm API keys") from None

    async def _refresh_keys(self) -> None:
        started_at_s = get_monotonic_s()
        await self._registry.api_keys.refresh()
        self._confirmed_at_s = max(self._confirmed_at_s, started_at_s)


def require_admin(caller: ApiKeyRecord) -> None:
    if not caller.is_admin:
        raise ForbiddenError(f"account_id={caller.account_id} is not an admin; this request needs an admin key")


async def read_body(request: web.Request) -> bytes:
    """The account is also charged for the decoded values, which a request keeps until it ends."""
    body = await _read_encoded_body(request)
    structure = _TEXT_FIELD_PATTERN.sub(b"", body)
    size_bytes = sum(structure.count(character) * each for character, each in _DECODED_BYTES_BY_CHARACTER.items())
    size_bytes += 4 * len(body) if _WIDE_CHARACTER_PATTERN.search(body) else 0
    size_bytes = min(size_bytes, _MAX_DECODED_BYTES_PER_BYTE * len(body)) - UNCOUNTED_DECODED_BYTES
    request[OPEN_REQUEST_KEY].reserve_bytes(max(size_bytes, 0))
    return body


async def _read_encoded_body(request: web.Request) -> bytes:
    """Unlike `request.read`, this does not keep the body for as long as the connection stays idle afterwards."""
    if "Content-Encoding" in request.headers:
        raise InvalidInputError("Content-Encoding is not supported")
    _check_body_size(request.content_length or 0)
    open_request = request[OPEN_REQUEST_KEY]
    open_request.reserve_bytes(request.content_length or 0)
    try:
        if request.content_length and request.content.is_eof():  # The usual case, which needs no timer.
            return request.content.read_nowait()
        body = bytearray()
        async with asyncio.timeout(BODY_TIMEOUT_S):
            async for chunk in request.content.iter_any():
                body += chunk
                _check_body_size(len(body))
                if request.content_length is None:
                    open_request.reserve_bytes(len(chunk))
        return bytes(body)
    except web.RequestPayloadError as error:
        raise InvalidInputError(f"the request body is malformed: {error}") from None
    except TimeoutError:
        raise BodyTimeoutError(f"the request body did not arrive within {BODY_TIMEOUT_S:g} s") from None


def _check_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_BODY_SIZE_BYTES:
        raise TooLargeError(f"the request body exceeds {MAX_BODY_SIZE_BYTES} bytes")


class OpenRequest:
    """Counts the body of a request, and then that of its response, against its account."""

    def __init__(self, account_id: str, sizes_bytes: Counter[str]) -> None:
        self.account_id = account_id
        self.size_bytes = 0
        self._sizes_bytes = sizes_bytes  # By account ID.

    def reserve_bytes(self, size_bytes: int) -> None:
        if self._sizes_bytes[self.account_id] + size_bytes > MAX_OPEN_BODY_BYTES_PER_ACCOUNT:
            raise OverloadedError(
                f"the open requests and unread responses of account_id={self.account_id} would exceed "
                f"{MAX_OPEN_BODY_BYTES_PER_ACCOUNT} bytes"
            )
        self.add_bytes(size_bytes)

    def add_bytes(self, size_bytes: int) -> None:
        """Count bytes that cannot be refused, such as a response that was paid for."""
        self.size_bytes += size_bytes
        self._sizes_bytes[self.account_id] += size_bytes


OPEN_REQUEST_KEY = web.RequestKey("open_request", OpenRequest)


class AccountLimiter:
    """Bounds the open HTTP requests of each account, and their bodies. Keys of one account share its limits."""

    def __init__(self, max_open_count: int) -> None:
        self.open_count = 0
        self._max_open_count = max_open_count
        self._open_counts = Counter[str]()
        self._body_sizes_bytes = Counter[str]()
        # Queries read the store, which every gateway shares, so an account's queries take turns.
        self.query_semaphores: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_RUNNING_QUERY_COUNT)
        )

    def acquire(self, account_id: str) -> OpenRequest:
        if self._open_counts[account_id] >= self._max_open_count:
            raise OverloadedError(f"account_id={account_id} has {self._max_open_count} open requests at this gateway")
        open_request = OpenRequest(account_id, self._body_sizes_bytes)
        open_request.reserve_bytes(0)
        self._open_counts[account_id] += 1
        self.open_count += 1
        return open_request

    def release(self, open_request: OpenRequest) -> None:
        _decrement_count(self._body_sizes_bytes, open_request.account_id, open_request.size_bytes)
        _decrement_count(self._open_counts, open_request.account_id)
        self.open_count -= 1


def _decrement_count(counts: Counter[str], key: str, amount: int = 1) -> None:
    counts[key] -= amount
    if not counts[key]:
        del counts[key]
