"""The headers and framing of JSON responses and server-sent events."""

import msgspec
from aiohttp import web

STREAM_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-cache", "X-Accel-Buffering": "no"}
REQUEST_ID_HEADER = "X-Request-Id"
REQUEST_ID_KEY = web.RequestKey("request_id", str)
encode_json = msgspec.json.Encoder().encode


class EventStreamResponse(web.StreamResponse):
    # As in web.Response, the headers leave with the first write, which saves a system call and a packet.
    _send_headers_immediately = False

    def __init__(self) -> None:
        super().__init__(headers=STREAM_HEADERS)


def create_json_response(value: object) -> web.Response:
    return web.Response(body=encode_json(value), content_type="application/json")


def frame_event(payload: bytes, name: str = "") -> bytes:
    return b"event: %b\ndata: %b\n\n" % (name.encode(), payload) if name else b"data: %b\n\n" % payload
