"""Variant B's job records, running digests and commitments, for both members and gateways."""

import ctypes
import os
import sys
import time
import traceback

import native
from compiled_link import FAULT, FAULT_NAMES, INVALID_STEP, require, reserve_output
from native import load_u32, store_u32
from protocol import (
    BATCH,
    CONTROL_NS,
    DIGEST_SIZE,
    HEADER_SIZE,
    LAST_ROW_SIZE,
    SLOT_COUNT,
    STATE_SIZE,
    STEP_SIZE,
    TOKEN_SIZE,
    ProtocolError,
)

from shardex.model.kernels.simd import load_integer, register_kernel, store_integer

HASH_SIZE = 128  # Holds a SHA256_CTX.
KEY_SIZE = 2 * HASH_SIZE  # HMAC's inner and outer states, after the padded key.
TRANSCRIPT_SIZE = 8 + 2 * DIGEST_SIZE  # What a tag covers: slot, position count, input digest, output digest.
# Offsets in a process's scratch memory.
TRANSCRIPT, TEMPORARY_HASH, TEMPORARY_DIGEST, BATCH_INPUT_HASH, BATCH_OUTPUT_HASH, CLOCK = range(0, 768, 128)
EVENTS, EVENT_SIZE, MAX_EVENT_COUNT = 1024, 12, 128  # `struct epoll_event` is packed on x86-64.
SCRATCH_SIZE = 4096

# Python writes a record before it publishes its address in the job table, and reads it after CLOSE_JOB.
Job, view_job = native.define_record(
    "Job",
    "slot gateway_index prompt_count capacity position input_hash output_hash keys "
    "page_table tokens token_count due_ns "  # Members.
    "last_link client prefix prefix_size commitments",  # Gateways.
)


@register_kernel
def find_job(job_table, gateway_index, step):
    slot = load_u32(step)
    require(slot < SLOT_COUNT, INVALID_STEP)
    address = load_integer(job_table + 8 * (gateway_index * SLOT_COUNT + slot))
    require(address != 0, INVALID_STEP)
    return address


@register_kernel
def write_header(message, size, gateway_index, step_count):
    store_u32(message, size)
    store_u32(message + 4, BATCH)
    store_u32(message + 8, gateway_index)
    store_u32(message + 12, step_count)


@register_kernel
def write_step(step, slot, position, row_count):
    store_u32(step, slot)
    store_u32(step + 4, position)
    store_u32(step + 8, row_count)


@register_kernel
def compute_tag(key, scratch):
    """Return the address of HMAC-SHA-256 of the transcript."""
    state, digest = scratch + TEMPORARY_HASH, scratch + TEMPORARY_DIGEST
    native.memmove(state, key, HASH_SIZE)
    native.sha256_update(state, scratch + TRANSCRIPT, TRANSCRIPT_SIZE)
    native.sha256_final(digest, state)
    native.memmove(state, key + HASH_SIZE, HASH_SIZE)
    native.sha256_update(state, digest, DIGEST_SIZE)
    native.sha256_final(digest, state)
    return digest


@register_kernel
def write_transcript(job, position_count, scratch):
    store_u32(scratch + TRANSCRIPT, job.slot)
    store_u32(scratch + TRANSCRIPT + 4, position_count)
    for index in range(2):
        native.memmove(scratch + TEMPORARY_HASH, job.output_hash if index else job.input_hash, HASH_SIZE)
        native.sha256_final(scratch + TRANSCRIPT + 8 + index * DIGEST_SIZE, scratch + TEMPORARY_HASH)


@register_kernel
def start_batch_transcript(scratch):
    native.sha256_init(scratch + BATCH_INPUT_HASH)
    native.sha256_init(scratch + BATCH_OUTPUT_HASH)


@register_kernel
def extend_batch_transcript(scratch):
    """Add a step's digests. They are salted with the ticket ID, and imply the position count."""
    native.sha256_update(scratch + BATCH_INPUT_HASH, scratch + TRANSCRIPT + 8, DIGEST_SIZE)
    native.sha256_update(scratch + BATCH_OUTPUT_HASH, scratch + TRANSCRIPT + 8 + DIGEST_SIZE, DIGEST_SIZE)


@register_kernel
def finish_batch_transcript(scratch):
    store_integer(scratch + TRANSCRIPT, 0)
    native.sha256_final(scratch + TRANSCRIPT + 8, scratch + BATCH_INPUT_HASH)
    native.sha256_final(scratch + TRANSCRIPT + 8 + DIGEST_SIZE, scratch + BATCH_OUTPUT_HASH)


@register_kernel
def queue_next_steps(link, job_table, message):
    """Queue the tokens of `message`, a valid batch of the last edge, as a batch for the first member."""
    gateway_index, step_count, steps = load_u32(message + 8), load_u32(message + 12), message + HEADER_SIZE
    next_count = 0
    for step in range(steps, steps + step_count * STEP_SIZE, STEP_SIZE):
        next_count += load_u32(step + 4) + 1 < view_job(find_job(job_table, gateway_index, step)).capacity
    if not next_count:
        return
    size = HEADER_SIZE + next_count * (STEP_SIZE + TOKEN_SIZE)
    output = reserve_output(link, size)
    write_header(output, size, gateway_index, next_count)
    next_step, token = output + HEADER_SIZE, output + HEADER_SIZE + next_count * STEP_SIZE
    for index in range(step_count):
        step = steps + index * STEP_SIZE
        if load_u32(step + 4) + 1 < view_job(find_job(job_table, gateway_index, step)).capacity:
            write_step(next_step, load_u32(step), load_u32(step + 4) + 1, 1)
            store_u32(token, load_u32(steps + step_count * STEP_SIZE + index * LAST_ROW_SIZE + STATE_SIZE))
            next_step, token = next_step + STEP_SIZE, token + TOKEN_SIZE


_PAD_TABLES = [bytes(value ^ pad for value in range(256)) for pad in (0x36, 0x5C)]


def start_hash(address, content):
    native.libcrypto.SHA256_Init(address)
    native.libcrypto.SHA256_Update(address, get_address(content), len(content))


def load_keys(address, keys):
    for index, key in enumerate(keys):
        for offset, table in zip((0, HASH_SIZE), _PAD_TABLES, strict=True):
            start_hash(address + index * KEY_SIZE + offset, key.ljust(64, b"\0").translate(table))


def get_address(content):
    return ctypes.cast(content, ctypes.c_void_p).value


def create_job(ticket, gateway_index, keys, extra_size, initial_input=b""):
    """Return a record, and the address of `extra_size` bytes that it owns."""
    job = Job(ticket.slot, gateway_index, ticket.prompt_count, ticket.capacity)
    job.memory = bytearray(2 * HASH_SIZE + len(keys) * KEY_SIZE + extra_size)
    job.input_hash = address = ctypes.addressof(ctypes.c_char.from_buffer(job.memory))
    job.output_hash, job.keys = address + HASH_SIZE, address + 2 * HASH_SIZE
    start_hash(address, ticket.ticket_id + initial_input)
    start_hash(address + HASH_SIZE, ticket.ticket_id)
    load_keys(address + 2 * HASH_SIZE, keys)
    return job, address + 2 * HASH_SIZE + len(keys) * KEY_SIZE


def register_handlers(handlers, counters):
    """An exception cannot unwind through compiled code, so it ends the process."""

    def raise_fault(fault, _):
        if not fault:
            os._exit(0)  # The run has ended, or a neighbour has reported its own fault.
        raise ProtocolError(FAULT_NAMES[fault])

    def wrap_handler(handler):
        def run_handler(first, second):
            started_at_ns = time.thread_time_ns()
            try:
                result = handler(first, second) or 0
            except BaseException:
                traceback.print_exc(file=sys.stderr)
                os._exit(1)
            counters[CONTROL_NS] += time.thread_time_ns() - started_at_ns
            return result

        return run_handler

    native.event_handlers.update(
        {event: wrap_handler(each) for event, each in (handlers | {FAULT: raise_fault}).items()}
    )


def create_poller(sources):
    """Return an epoll descriptor whose events carry the integers of `sources`, a dictionary by descriptor."""
    poller = native.libc.epoll_create1(0)
    for descriptor, value in sources.items():
        if native.libc.epoll_ctl(poller, 1, descriptor, (1).to_bytes(4, "little") + value.to_bytes(8, "little")):
            raise OSError(f"epoll_ctl refused descriptor={descriptor}")
    return poller
