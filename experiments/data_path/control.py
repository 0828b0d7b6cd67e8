"""The Python that both variants share: loading a block, tickets, spool segments, HTTP requests and routing."""

import collections
import contextlib
import heapq
import os
import random
import select
import socket
import time
from hmac import compare_digest
from pathlib import Path
from typing import Any, NamedTuple

import httptools
import msgspec
import numpy as np
import protocol
from protocol import CONTEXT_LENGTH, HEADER, HEADER_SIZE, SLOT_COUNT, STEP, ProtocolError, SealedTicket, Ticket
from shardex.model.block import Block
from tokenizers import Tokenizer

from shardex.model.arrays import allocate_pages
from shardex.model.job import Sampling
from shardex.model.kernels import program
from shardex.model.reference import open_model

SEGMENT_SIZE = 1 << 20
SPOOL_SIZE_PER_JOB = 600_000  # About a mean job's edges. The prototype keeps that much instead of tracking checks.
DRIFT = 1e-6  # As under `shardex up`.
_RESPONSE_HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
_decode_sealed, _decode_ticket = (msgspec.msgpack.Decoder(each).decode for each in (SealedTicket, Ticket))


class Peer(NamedTuple):
    name: str
    socket: socket.socket
    is_input: bool  # Every link is used in one direction. Its reader is the TLS server.
    gateway_index: int


class Setup(NamedTuple):
    options: protocol.Options
    index: int  # A member's ID, or a gateway's index.
    chains: list[protocol.Chain]
    peers: list[Peer]  # In an order that all processes share, so that blocking handshakes cannot deadlock.
    listener: socket.socket | None
    counters: Any
    secret: bytes
    model_directories: list[Path]
    spool_directory: Path
    certificate_path: Path
    authority_path: Path


class Kernel:
    """One of the product's programs, with a workspace and a header at fixed addresses."""

    def __init__(self, source, attention_fields, output_offset):
        score_stride = 4 * CONTEXT_LENGTH + 192
        scratch_size = program.SCORES_OFFSET + program.TILE_ROW_COUNT * score_stride
        self.workspace = allocate_pages(source._scratch_offset + scratch_size)
        address, finished_index = self.workspace.ctypes.data, program.BATCH_LENGTH + 4 * protocol.MAX_PASS_ROW_COUNT
        self.header = np.zeros(finished_index + 3 * program.SLOT_LENGTH, np.int64)
        fields = [0, finished_index, 1, address, score_stride, 0, 0, 0, *attention_fields]
        self.header[: len(fields)] = fields
        self.input_offset, self.output_offset = source._input_offset, output_offset
        scratch, header = address + source._scratch_offset, self.header.ctypes.data
        self.fields = (*source._table, header, address, self.input_offset, output_offset, scratch, source._epsilon)
        self.arguments = (*source._table, header, source._epsilon, 0, scratch)  # Of `run_tasks`.


class MemberControl:
    def __init__(self, setup):
        (chain,) = (chain for chain in setup.chains if setup.index in chain.member_ids)
        manifest, tensors = open_model(setup.model_directories[chain.model_index], len(chain.member_ids), "int16")
        self.block = block = Block(manifest, chain.member_ids.index(setup.index), tensors, DRIFT)
        executor, head = block._executor, block._head
        _, attention_fields, self._rotations = executor._extend_rotations(CONTEXT_LENGTH - 8)
        self.embedding = block._embedding
        self.kernels = [Kernel(executor._program, attention_fields, executor.encoded_offset)]
        self.kernels += [Kernel(head._program, (), head._result_offset)] if head else []
        self.session_keys = [
            protocol.derive_session_key(setup.secret, index, setup.index)
            for index in range(setup.options.gateway_count)
        ]
        self._member_id, self._is_kv_halved = setup.index, setup.options.halve_kv
        self._spool_prefix = str(setup.spool_directory / f"{setup.index}-")
        self._segment_sizes = collections.deque()
        self._segment_index, self._descriptor = -1, -1

    def accept_ticket(self, message):
        """Return the gateway's index, the ticket, the job's key, an empty KV cache and its page table's address."""
        gateway_index, sealed = HEADER.unpack_from(message)[2], _decode_sealed(message[HEADER_SIZE:])
        key, tag = protocol.derive_job_key(self.session_keys[gateway_index], sealed.body)
        if not compare_digest(tag, sealed.tags[self.block.block_index]):
            raise ProtocolError(f"a ticket of gateway_index={gateway_index} has an invalid tag")
        ticket = _decode_ticket(sealed.body)
        is_valid = 0 <= ticket.slot < SLOT_COUNT and 0 < ticket.prompt_count <= ticket.capacity <= CONTEXT_LENGTH - 8
        if not is_valid or ticket.route[self.block.block_index] != self._member_id:
            raise ProtocolError(f"{ticket} is out of range, or is not for member_id={self._member_id}")
        cache = self.block.create_cache(ticket.capacity)
        if not self._is_kv_halved:
            return gateway_index, ticket, key, cache, cache.reserve_pages(ticket.capacity)
        cache.reserve_pages(-(-ticket.capacity // 2))
        pages = np.repeat(cache._pages, 2)
        return gateway_index, ticket, key, (cache, pages), pages.ctypes.data

    def select_exact_token(self, state):
        """Resolve a near tie in float64, as the product does."""
        return int.from_bytes(self.block.get_head().sample_rows(state, [(Sampling(), 0)])[0][-4:], "little")

    def rotate_spool(self, segment_size, job_count):
        """Return the descriptor of a new segment."""
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._segment_sizes.append(segment_size)
        self._segment_index += 1
        while sum(self._segment_sizes) > job_count * SPOOL_SIZE_PER_JOB:
            os.unlink(f"{self._spool_prefix}{self._segment_index - len(self._segment_sizes)}")
            self._segment_sizes.popleft()
        self._descriptor = os.open(f"{self._spool_prefix}{self._segment_index}", os.O_WRONLY | os.O_CREAT, 0o600)
        return self._descriptor


class _Parameters(msgspec.Struct):
    model: str
    prompt: list[int]
    max_tokens: int


class Request:
    """One HTTP connection. `httptools` calls the `on_` methods."""

    def __init__(self, client):
        self.client, self.body, self.is_complete = client, b"", False
        self.parser = httptools.HttpRequestParser(self)

    def on_body(self, part):
        self.body += part

    def on_message_complete(self):
        self.is_complete = True


def _encode_chunk(content):
    return b"%x\r\n%b\r\n" % (len(content), content)


class GatewayControl:
    """Calls `open_job(request, messages)` for each request, with the messages for the chain's first member."""

    def __init__(self, setup, open_job):
        self._setup, self._open_job, options = setup, open_job, setup.options
        self.poller = select.epoll()
        self.poller.register(setup.listener, select.EPOLLIN)
        self.session_keys = [
            [protocol.derive_session_key(setup.secret, setup.index, member_id) for member_id in chain.member_ids]
            for chain in setup.chains
        ]
        tokenizer = Tokenizer.from_file(str(setup.model_directories[0] / "tokenizer.json"))  # All stand-ins share it.
        self.event_suffixes = [
            b'%b,"token_ids":[%d],"logprobs":null,"finish_reason":null}]}\n\n\r\n'
            % (msgspec.json.encode(tokenizer.decode([token])), token)
            for token in range(protocol.VOCABULARY_SIZE)
        ]
        self._chain_indexes = collections.defaultdict(list)  # By model name.
        for index, chain in enumerate(setup.chains):
            self._chain_indexes[f"standin-{chain.model_index}"].append(index)
        self._job_counts = [0] * len(setup.chains)
        self._job_limit = options.chain_job_count // (1 if options.affinity else options.gateway_count)
        self._free_slots = list(range(SLOT_COUNT))
        self._unread_requests = {}
        self._decode_parameters = msgspec.json.Decoder(_Parameters).decode
        self._receipts = collections.deque(maxlen=1000)

    def poll_clients(self):
        for descriptor, _ in self.poller.poll(0):
            if descriptor == self._setup.listener.fileno():
                client = self._setup.listener.accept()[0]
                self._unread_requests[client.fileno()] = Request(client)
                self.poller.register(client, select.EPOLLIN)
                continue
            request = self._unread_requests[descriptor]
            content = request.client.recv(1 << 16)
            request.parser.feed_data(content)
            if request.is_complete or not content:
                self.poller.unregister(descriptor)
                del self._unread_requests[descriptor], request.parser
            if request.is_complete:
                self._start_request(request)

    def close_request(self, request, commitments):
        self._job_counts[request.chain_index] -= 1
        heapq.heappush(self._free_slots, request.ticket.slot)
        self._receipts.append(msgspec.msgpack.encode([request.ticket, commitments]))
        ending = request.event_prefix + b'"","logprobs":null,"finish_reason":"length"}]}\n\ndata: [DONE]\n\n'
        with request.client, contextlib.suppress(OSError):
            request.client.send(_encode_chunk(ending) + b"0\r\n\r\n", socket.MSG_DONTWAIT)

    def _select_chain(self, model_name):
        indexes = self._chain_indexes[model_name]
        if not self._job_limit:
            return random.choice(indexes)
        open_indexes = (index for index in indexes if self._job_counts[index] < self._job_limit)
        return next(open_indexes, min(indexes, key=self._job_counts.__getitem__))

    def _start_request(self, request):
        parameters, gateway_index = self._decode_parameters(request.body), self._setup.index
        request.chain_index = index = self._select_chain(parameters.model)
        self._job_counts[index] += 1
        request.prompt, prompt_count = np.array(parameters.prompt, "<u4").tobytes(), len(parameters.prompt)
        capacity, route = prompt_count + parameters.max_tokens - 1, self._setup.chains[index].member_ids
        request.ticket = ticket = Ticket(os.urandom(16), heapq.heappop(self._free_slots), prompt_count, capacity, route)
        body = msgspec.msgpack.encode(ticket)
        request.job_keys, tags = zip(
            *(protocol.derive_job_key(key, body) for key in self.session_keys[index]), strict=True
        )
        sealed = msgspec.msgpack.encode(SealedTicket(body, tags))
        batch = STEP.pack(ticket.slot, 0, prompt_count) + request.prompt
        request.event_prefix = (
            f'data: {{"id":"cmpl-{ticket.ticket_id.hex()}","object":"text_completion","created":{int(time.time())},'
            f'"model":"{parameters.model}","choices":[{{"index":0,"text":'
        ).encode()
        request.client.send(_RESPONSE_HEAD)
        messages = HEADER.pack(HEADER_SIZE + len(sealed), protocol.TICKET, gateway_index, 0) + sealed
        messages += HEADER.pack(HEADER_SIZE + len(batch), protocol.BATCH, gateway_index, 1) + batch
        self._open_job(request, messages)
