"""Variant B's gateway: one compiled loop verifies commitments and writes events. Python handles HTTP requests."""

import ctypes

import compiled_jobs as jobs
import compiled_link as links
import native
import numpy as np
import protocol
from compiled_jobs import find_job, view_job
from compiled_link import INVALID_ROWS, INVALID_SIZE, INVALID_STEP, INVALID_TAG, require, view_link
from control import GatewayControl
from native import load_u32, memmove
from protocol import (
    COMMITMENT_SIZE,
    DIGEST_SIZE,
    HEADER_SIZE,
    LAST_ROW_SIZE,
    SLOT_COUNT,
    STATE_SIZE,
    STEP_SIZE,
    TAG_SIZE,
    TOKEN_SIZE,
    VOCABULARY_SIZE,
)

from shardex.model.kernels.simd import load_integer, register_kernel, store_integer

_CLIENTS = 0  # The event value of the control plane's epoll descriptor.
_CHUNK_HEADER_SIZE = 5  # Three hexadecimal digits, CR and LF.

Gateway, view_gateway = native.define_record(
    "Gateway",
    "gateway_index has_batch_commitments is_ring poller scratch counters job_table suffixes suffix_offsets event",
)
Chain, view_chain = native.define_record("Chain", "block_count first_link last_link session_keys")


@register_kernel
def _verify_tags(commitment, stride, block_count, keys, scratch):
    """The transcript holds the gateway's own digests of the first and the last edge."""
    input_digest, output_digest = scratch + jobs.TRANSCRIPT + 8, scratch + jobs.TRANSCRIPT + 8 + DIGEST_SIZE
    last_commitment = commitment + (block_count - 1) * stride
    require(native.compare_secrets(last_commitment, output_digest, DIGEST_SIZE) == 0, INVALID_TAG)
    for index in range(block_count):
        memmove(output_digest, commitment, DIGEST_SIZE)
        tag = jobs.compute_tag(keys + index * jobs.KEY_SIZE, scratch)
        require(native.compare_secrets(tag, commitment + DIGEST_SIZE, TAG_SIZE) == 0, INVALID_TAG)
        memmove(input_digest, commitment, DIGEST_SIZE)
        commitment += stride


@register_kernel
def _send_event(gateway, job, token):
    suffix = load_integer(gateway.suffix_offsets + 8 * token)
    suffix_size = load_integer(gateway.suffix_offsets + 8 * token + 8) - suffix
    size = job.prefix_size + suffix_size
    for index in range(3):
        digit = (size - 2) >> (8 - 4 * index) & 15  # The suffix ends with the chunk's CR and LF.
        native.store_u8(gateway.event + index, digit + (48 if digit < 10 else 87))
    memmove(gateway.event + _CHUNK_HEADER_SIZE, job.prefix, job.prefix_size)
    memmove(gateway.event + _CHUNK_HEADER_SIZE + job.prefix_size, gateway.suffixes + suffix, suffix_size)
    size += _CHUNK_HEADER_SIZE
    if (
        job.client >= 0
        and native.send(job.client, gateway.event, size, links.MSG_DONTWAIT | links.MSG_NOSIGNAL) != size
    ):
        job.client = -1  # A product would hand this stream to Python.


@register_kernel
def _verify_batch(gateway, chain, message):
    step_count, steps, scratch = load_u32(message + 12), message + HEADER_SIZE, gateway.scratch
    rows = steps + step_count * STEP_SIZE
    commitments = rows + step_count * LAST_ROW_SIZE
    stride = COMMITMENT_SIZE * (1 if gateway.has_batch_commitments else step_count)
    require(step_count > 0 and commitments + chain.block_count * stride == message + load_u32(message), INVALID_SIZE)
    require(load_u32(message + 4) == protocol.BATCH and load_u32(message + 8) == gateway.gateway_index, INVALID_STEP)
    if gateway.has_batch_commitments:
        jobs.start_batch_transcript(scratch)
    for index in range(step_count):
        step, row = steps + index * STEP_SIZE, rows + index * LAST_ROW_SIZE
        job = view_job(find_job(gateway.job_table, gateway.gateway_index, step))
        require(job.last_link == chain.last_link and load_u32(step + 4) == job.position < job.capacity, INVALID_STEP)
        require(load_u32(row + STATE_SIZE) < VOCABULARY_SIZE, INVALID_ROWS)
        job.position += 1
        native.sha256_update(job.output_hash, row, LAST_ROW_SIZE)
        jobs.write_transcript(job, job.position, scratch)
        native.sha256_update(job.input_hash, row + STATE_SIZE, TOKEN_SIZE)
        if gateway.has_batch_commitments:
            jobs.extend_batch_transcript(scratch)
            continue
        commitment = commitments + index * COMMITMENT_SIZE
        _verify_tags(commitment, stride, chain.block_count, job.keys, scratch)
        for block in range(chain.block_count):  # For the receipts.
            memmove(job.commitments + block * COMMITMENT_SIZE, commitment + block * stride, COMMITMENT_SIZE)
    if gateway.has_batch_commitments:
        jobs.finish_batch_transcript(scratch)
        _verify_tags(commitments, stride, chain.block_count, chain.session_keys, scratch)


@register_kernel
def _release_tokens(gateway, message):
    step_count, steps = load_u32(message + 12), message + HEADER_SIZE
    for index in range(step_count):
        step = steps + index * STEP_SIZE
        job = view_job(find_job(gateway.job_table, gateway.gateway_index, step))
        _send_event(gateway, job, load_u32(steps + step_count * STEP_SIZE + index * LAST_ROW_SIZE + STATE_SIZE))
        if load_u32(step + 4) + 1 == job.capacity:
            native.call_python(links.CLOSE_JOB, job.slot, 0)


def _compile_loop(source_digest):
    def run_gateway(address):
        gateway = view_gateway(address)
        events, turn_counter = gateway.scratch + jobs.EVENTS, gateway.counters + 8 * protocol.TURNS
        while gateway.poller >= 0:
            for index in range(native.epoll_wait(gateway.poller, events, jobs.MAX_EVENT_COUNT, -1)):
                source = load_integer(events + index * jobs.EVENT_SIZE + 4)
                if source == _CLIENTS:
                    native.call_python(links.POLL_CLIENTS, 0, 0)
                    continue
                chain = view_chain(source)
                link, first_link = view_link(chain.last_link), view_link(chain.first_link)
                size, message = links.receive_input(link), link.input
                while message < link.input + size:
                    _verify_batch(gateway, chain, message)
                    if not gateway.is_ring:
                        jobs.queue_next_steps(first_link, gateway.job_table, message)
                        links.flush_output(first_link)
                    _release_tokens(gateway, message)
                    message += load_u32(message)
                links.consume_input(link, size)
            store_integer(turn_counter, load_integer(turn_counter) + 1)
        return source_digest

    def flush_link(address):
        links.flush_output(view_link(address))
        return source_digest

    return native.compile_loop(run_gateway), native.compile_loop(flush_link)


run_gateway, flush_link = _compile_loop(native.compute_source_digest())


class CompiledGateway:
    def __init__(self, setup):
        self._control = control = GatewayControl(setup, self._open_job)
        factory = links.LinkFactory(setup.certificate_path, setup.authority_path, setup.options.cipher)
        self._links = {each.name: factory.open_link(each.socket, each.is_input, -1) for each in setup.peers}
        self._chains, self._jobs = [], {}
        sources = {control.poller.fileno(): _CLIENTS}
        for index, session_keys in enumerate(control.session_keys):
            first_link, last_link = self._links[f"first {index}"], self._links[f"last {index}"]
            keys = native.allocate_memory(len(session_keys) * jobs.KEY_SIZE)
            jobs.load_keys(keys, session_keys)
            self._chains.append(
                Chain(len(session_keys), ctypes.addressof(first_link), ctypes.addressof(last_link), keys)
            )
            sources[last_link.descriptor] = ctypes.addressof(self._chains[-1])
        self._suffixes = b"".join(control.event_suffixes)
        self._suffix_offsets = np.cumsum([0, *map(len, control.event_suffixes)])
        job_table = native.allocate_memory(8 * SLOT_COUNT * setup.options.gateway_count)
        self._job_table = (ctypes.c_int64 * SLOT_COUNT).from_address(job_table + 8 * SLOT_COUNT * setup.index)
        self._state = Gateway(
            gateway_index=setup.index,
            has_batch_commitments=setup.options.batch_commitments,
            is_ring=setup.options.ring,
            poller=jobs.create_poller(sources),
            scratch=native.allocate_memory(jobs.SCRATCH_SIZE),
            counters=ctypes.addressof(setup.counters),
            job_table=job_table,
            suffixes=jobs.get_address(self._suffixes),
            suffix_offsets=self._suffix_offsets.ctypes.data,
            event=native.allocate_memory(4096),
        )
        ctypes.memmove(self._state.event, b"000\r\n", _CHUNK_HEADER_SIZE)
        handlers = {links.POLL_CLIENTS: lambda *_: control.poll_clients(), links.CLOSE_JOB: self._close_job}
        jobs.register_handlers(handlers, setup.counters)

    def run_loop(self):
        run_gateway(ctypes.addressof(self._state))

    def _open_job(self, request, messages):
        ticket, size = request.ticket, len(request.job_keys) * COMMITMENT_SIZE
        job, job.commitments = jobs.create_job(
            ticket, self._state.gateway_index, request.job_keys, size, request.prompt
        )
        job.position, job.last_link = ticket.prompt_count - 1, self._chains[request.chain_index].last_link
        job.client = request.client.fileno()
        job.prefix, job.prefix_size = jobs.get_address(request.event_prefix), len(request.event_prefix)
        self._jobs[ticket.slot], self._job_table[ticket.slot] = (job, request), ctypes.addressof(job)
        link = self._links[f"first {request.chain_index}"]
        ctypes.memmove(link.output, messages, len(messages))
        link.output_size = len(messages)
        flush_link(ctypes.addressof(link))

    def _close_job(self, slot, _):
        job, request = self._jobs.pop(slot)
        self._job_table[slot] = 0
        self._control.close_request(request, ctypes.string_at(job.commitments, len(request.job_keys) * COMMITMENT_SIZE))
