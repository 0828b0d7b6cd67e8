"""Variant B's member: one compiled loop from `epoll_wait` to `send`. Python opens and closes jobs.

The first member is the chain's only scheduler. It buffers tokens and forms the batches; the others run what arrives.
"""

import ctypes
import time

import compiled_jobs as jobs
import compiled_link as links
import native
import protocol
from compiled_jobs import find_job, view_job, write_header, write_step
from compiled_link import INVALID_ROWS, INVALID_SIZE, INVALID_STEP, read_clock_ns, require, view_link
from control import SEGMENT_SIZE, MemberControl
from native import load_u32, memmove, store_u32
from protocol import (
    COMMITMENT_SIZE,
    DIGEST_SIZE,
    HEADER_SIZE,
    HIDDEN_SIZE,
    MAX_HEAD_ROW_COUNT,
    MAX_PASS_ROW_COUNT,
    SLOT_COUNT,
    STATE_SIZE,
    STEP_SIZE,
    TAG_SIZE,
    TOKEN_SIZE,
    VOCABULARY_SIZE,
)

from shardex.model.kernels import simd
from shardex.model.kernels.edges import are_rows_in_range
from shardex.model.kernels.program import BATCH_LENGTH
from shardex.model.kernels.simd import load_integer, register_kernel, store_integer

_MONOTONIC, _THREAD_CPU = time.CLOCK_MONOTONIC, time.CLOCK_THREAD_CPUTIME_ID
_NEVER_NS = 1 << 62

# Pointers are addresses. The `Kernel` fields are those of `control.Kernel`.
Kernel, view_kernel = native.define_record(
    "Kernel", "operations operation_count header workspace input_offset output_offset scratch", "epsilon"
)
Member, view_member = native.define_record(
    "Member",
    "block_index is_last gateway_count input_row_size output_row_size embedding block head scratch counters poller "
    "next_link ring_link gateway_links session_keys has_batch_commitments has_hook "
    "job_table running_jobs running_count ended_jobs ended_count "
    "interval_ns prompt_row_count do_prompts_ride turn_at_ns batches staging spool spool_size "
    "segment_count pass_row_count pass_output_count segment_targets",
    "min_rms max_rms",
)


@register_kernel
def _add_count(member, index, count):
    store_integer(member.counters + 8 * index, load_integer(member.counters + 8 * index) + count)


@register_kernel
def _run_kernel(kernel, row_count, output_count, segment_count, result):
    header = kernel.header
    store_integer(header, 0)
    store_integer(header + 8 * load_integer(header + 8), 0)
    store_integer(header + 40, row_count)
    store_integer(header + 48, output_count)
    store_integer(header + 56, segment_count)
    arguments = (kernel.operations, kernel.operation_count, header, kernel.epsilon, 0, kernel.scratch)
    native.run_tasks(result, result + 8, *arguments)


@register_kernel
def _run_pass(member):
    """Compute the collected segments, and copy their outputs into the batches."""
    block, clock = view_kernel(member.block), member.scratch + jobs.CLOCK
    started_at_ns = read_clock_ns(_THREAD_CPU, clock)
    _run_kernel(block, member.pass_row_count, member.pass_output_count, member.segment_count, clock)
    source = block.workspace + block.output_offset
    head, output_index = view_kernel(member.head), 0
    for index in range(member.segment_count):
        count = load_integer(block.header + 8 * BATCH_LENGTH + 32 * index + 24)
        target = load_integer(member.segment_targets + 8 * index)
        if not member.is_last:
            memmove(target, source, count * member.output_row_size)
            source += count * member.output_row_size
        elif count:
            row = output_index % MAX_HEAD_ROW_COUNT
            if not row:
                row_count = min(MAX_HEAD_ROW_COUNT, member.pass_output_count - output_index)
                memmove(head.workspace, source, row_count * STATE_SIZE)
                _run_kernel(head, row_count, row_count, 0, clock)
            memmove(target, source, STATE_SIZE)
            token = int(simd.load_float(head.workspace + head.output_offset + 8 * row + 4))
            store_u32(target + STATE_SIZE, token if token >= 0 else native.call_python(links.SELECT_TOKEN, source, 0))
            source, output_index = source + STATE_SIZE, output_index + 1
    member.segment_count = member.pass_row_count = member.pass_output_count = 0
    _add_count(member, protocol.KERNEL_NS, read_clock_ns(_THREAD_CPU, clock) - started_at_ns)
    _add_count(member, protocol.PASSES, 1)


@register_kernel
def _add_segments(member, job, position, row_count, rows, target):
    """Add a step to the pass, which runs whenever it is full."""
    block, stop = view_kernel(member.block), position + row_count
    while position < stop:
        count = min(stop - position, MAX_PASS_ROW_COUNT - member.pass_row_count)
        inputs = block.workspace + block.input_offset
        if member.block_index:
            memmove(inputs + member.pass_row_count * member.input_row_size, rows, count * member.input_row_size)
        for row in range(0 if member.block_index else count):
            state = member.embedding + load_u32(rows + row * TOKEN_SIZE) * STATE_SIZE
            memmove(inputs + (member.pass_row_count + row) * STATE_SIZE, state, STATE_SIZE)
        output_count = int(position + count >= job.prompt_count) if member.is_last else count
        segment = block.header + 8 * BATCH_LENGTH + 32 * member.segment_count
        store_integer(segment, job.page_table)
        store_integer(segment + 8, position)
        store_integer(segment + 16, count)
        store_integer(segment + 24, output_count)
        store_integer(member.segment_targets + 8 * member.segment_count, target)
        member.segment_count += 1
        member.pass_row_count += count
        member.pass_output_count += output_count
        position, rows = position + count, rows + count * member.input_row_size
        target += output_count * member.output_row_size
        if member.pass_row_count == MAX_PASS_ROW_COUNT:
            _run_pass(member)


@register_kernel
def _check_header(member, message):
    gateway_index, step_count = load_u32(message + 8), load_u32(message + 12)
    require(gateway_index < member.gateway_count, INVALID_STEP)
    require(step_count > 0 and HEADER_SIZE + step_count * STEP_SIZE <= load_u32(message), INVALID_SIZE)
    return gateway_index, step_count, message + HEADER_SIZE


@register_kernel
def _check_step(job, step, expected_position):
    position, row_count = load_u32(step + 4), load_u32(step + 8)
    limit = job.prompt_count - position if position < job.prompt_count else min(1, job.capacity - position)
    require(position == expected_position and 0 < row_count <= limit, INVALID_STEP)
    return row_count


@register_kernel
def _plan_batch(member, message, output):
    """Check a batch, lay out its successor at `output`, and add its steps to the pass."""
    gateway_index, step_count, steps = _check_header(member, message)
    rows = steps + step_count * STEP_SIZE
    total_count = sampled_count = 0
    for step in range(steps, rows, STEP_SIZE):
        job = view_job(find_job(member.job_table, gateway_index, step))
        row_count = _check_step(job, step, job.position)
        _add_count(
            member, protocol.DECODE_STEPS if job.position >= job.prompt_count else protocol.PROMPT_ROWS, row_count
        )
        job.position += row_count
        total_count += row_count
        sampled_count += job.position >= job.prompt_count
    column_size = COMMITMENT_SIZE * (min(sampled_count, 1) if member.has_batch_commitments else sampled_count)
    commitments, commitments_size = rows + total_count * member.input_row_size, member.block_index * column_size
    require(commitments + commitments_size == message + load_u32(message), INVALID_SIZE)
    if member.block_index:
        limits = (member.min_rms, member.max_rms)
        require(are_rows_in_range(rows, total_count, member.input_row_size, HIDDEN_SIZE, True, limits), INVALID_ROWS)
    output_step_count, output_count = (sampled_count, sampled_count) if member.is_last else (step_count, total_count)
    output_step, target = output + HEADER_SIZE, output + HEADER_SIZE + output_step_count * STEP_SIZE
    stop = target + output_count * member.output_row_size + commitments_size + column_size
    require(stop - member.staging <= links.OUTPUT_SIZE, INVALID_SIZE)
    write_header(output, stop - output, gateway_index, output_step_count)
    memmove(stop - column_size - commitments_size, commitments, commitments_size)
    for step in range(steps, steps + step_count * STEP_SIZE, STEP_SIZE):
        job = view_job(find_job(member.job_table, gateway_index, step))
        position, row_count = load_u32(step + 4), load_u32(step + 8)
        _add_segments(member, job, position, row_count, rows, target)
        output_count = int(position + row_count >= job.prompt_count) if member.is_last else row_count
        if output_count:
            write_step(output_step, job.slot, position + row_count - output_count, output_count)
            output_step += STEP_SIZE
        rows, target = rows + row_count * member.input_row_size, target + output_count * member.output_row_size
    return column_size


@register_kernel
def _write_commitment(commitment, key, scratch):
    memmove(commitment, scratch + jobs.TRANSCRIPT + 8 + DIGEST_SIZE, DIGEST_SIZE)
    memmove(commitment + DIGEST_SIZE, jobs.compute_tag(key, scratch), TAG_SIZE)


@register_kernel
def _commit_batch(member, message, output, column_size):
    """Extend the digests by a computed batch, and fill the last column of `output`."""
    gateway_index, steps, scratch = load_u32(message + 8), message + HEADER_SIZE, member.scratch
    rows, outputs = steps + load_u32(message + 12) * STEP_SIZE, output + HEADER_SIZE + load_u32(output + 12) * STEP_SIZE
    commitment = output + load_u32(output) - column_size
    if member.has_batch_commitments:
        jobs.start_batch_transcript(scratch)
    for step in range(steps, rows, STEP_SIZE):
        address = find_job(member.job_table, gateway_index, step)
        job, row_count = view_job(address), load_u32(step + 8)
        position_count = load_u32(step + 4) + row_count
        is_sampled = position_count >= job.prompt_count
        output_size = (int(is_sampled) if member.is_last else row_count) * member.output_row_size
        native.sha256_update(job.input_hash, rows, row_count * member.input_row_size)
        native.sha256_update(job.output_hash, outputs, output_size)
        rows, outputs = rows + row_count * member.input_row_size, outputs + output_size
        if is_sampled:
            jobs.write_transcript(job, position_count, scratch)
            if member.has_batch_commitments:
                jobs.extend_batch_transcript(scratch)
            else:
                _write_commitment(commitment, job.keys, scratch)
                commitment += COMMITMENT_SIZE
        if position_count == job.capacity:
            store_integer(member.ended_jobs + 8 * member.ended_count, address)
            member.ended_count += 1
    if member.has_batch_commitments and column_size:
        jobs.finish_batch_transcript(scratch)
        _write_commitment(commitment, member.session_keys + gateway_index * jobs.KEY_SIZE, scratch)


@register_kernel
def _append_spool(member, inputs, input_size, output_size):
    """Both edges are stored as they are on the wire, so the step columns are the index."""
    vectors = member.scratch + jobs.CLOCK
    for index, value in enumerate((inputs, input_size, member.staging, output_size)):
        store_integer(vectors + 8 * index, value)
    require(native.writev(member.spool, vectors, 2) == input_size + output_size, links.FAILED_WRITE)
    member.spool_size += input_size + output_size


@register_kernel
def _open_job(member, message):
    native.call_python(links.OPEN_JOB, message, load_u32(message))
    if not member.is_last:
        links.queue_message(view_link(member.next_link), message)


@register_kernel
def _run_turn(member, inputs, input_size):
    """Run complete messages. All their batches share the passes, one spool write, and one `send` per link."""
    message, output = inputs, member.staging
    while message < inputs + input_size:
        if load_u32(message + 4) == protocol.TICKET:
            _open_job(member, message)
        else:
            # The kind of a planned batch is overwritten until it is committed.
            store_u32(output + 4, _plan_batch(member, message, output))
            output += load_u32(output)
        message += load_u32(message)
    if member.segment_count:
        _run_pass(member)
    message, output = inputs, member.staging
    while message < inputs + input_size:
        if load_u32(message + 4) != protocol.TICKET:
            _commit_batch(member, message, output, load_u32(output + 4))
            store_u32(output + 4, protocol.BATCH)
            if member.has_hook:
                native.call_python(links.CHANGE_OUTPUT, output, load_u32(output))
            if not member.is_last:
                links.queue_message(view_link(member.next_link), output)
            elif load_u32(output + 12):
                links.queue_message(view_link(load_integer(member.gateway_links + 8 * load_u32(output + 8))), output)
                if member.ring_link:
                    jobs.queue_next_steps(view_link(member.ring_link), member.job_table, output)
            output += load_u32(output)
        message += load_u32(message)
    _append_spool(member, inputs, input_size, output - member.staging)
    for address in (member.next_link, member.ring_link):
        if address:
            links.flush_output(view_link(address))
    for index in range(member.gateway_count if member.is_last else 0):
        links.flush_output(view_link(load_integer(member.gateway_links + 8 * index)))
    for index in range(member.ended_count):
        native.call_python(links.CLOSE_JOB, load_integer(member.ended_jobs + 8 * index), 0)
    member.ended_count = 0
    if member.spool_size >= SEGMENT_SIZE:
        member.spool, member.spool_size = native.call_python(links.ROTATE_SPOOL, member.spool_size, 0), 0
    _add_count(member, protocol.TURNS, 1)


@register_kernel
def _buffer_tokens(member, link, message):
    gateway_index, step_count, steps = _check_header(member, message)
    require(link.gateway_index in (-1, gateway_index), INVALID_STEP)
    tokens = steps + step_count * STEP_SIZE
    for step in range(steps, tokens, STEP_SIZE):
        job = view_job(find_job(member.job_table, gateway_index, step))
        row_count = _check_step(job, step, job.token_count)
        require(tokens + row_count * TOKEN_SIZE <= message + load_u32(message), INVALID_SIZE)
        for row in range(row_count):
            token = load_u32(tokens + row * TOKEN_SIZE)
            require(token < VOCABULARY_SIZE, INVALID_ROWS)
            store_u32(job.tokens + (job.token_count + row) * TOKEN_SIZE, token)
        job.token_count += row_count
        tokens += row_count * TOKEN_SIZE


@register_kernel
def _find_due_times_ns(member):
    """Return the earliest due time of all jobs, and of those that have a buffered token."""
    due_ns = ready_due_ns = _NEVER_NS
    for index in range(member.running_count):
        job = view_job(load_integer(member.running_jobs + 8 * index))
        due_ns = min(due_ns, job.due_ns)
        if job.token_count > job.position:
            ready_due_ns = min(ready_due_ns, job.due_ns)
    return due_ns, ready_due_ns


@register_kernel
def _form_batches(member, now_ns):
    """Write one batch per gateway with all buffered decode steps, and prompts in order. Return their size."""
    message, budget, tokens = member.batches, member.prompt_row_count, member.staging
    for gateway_index in range(member.gateway_count):
        step, token_size = message + HEADER_SIZE, 0
        for index in range(member.running_count):
            job = view_job(load_integer(member.running_jobs + 8 * index))
            if job.gateway_index != gateway_index:
                continue
            row_count = min(job.token_count - job.position, 1)
            if job.position < job.prompt_count:
                row_count = min(min(job.token_count, job.prompt_count) - job.position, budget)
                budget -= row_count
            if row_count:
                write_step(step, job.slot, job.position, row_count)
                memmove(tokens + token_size, job.tokens + job.position * TOKEN_SIZE, row_count * TOKEN_SIZE)
                step, token_size = step + STEP_SIZE, token_size + row_count * TOKEN_SIZE
                if job.position + row_count >= job.prompt_count:
                    job.due_ns = now_ns + member.interval_ns
        if token_size:
            memmove(step, tokens, token_size)
            write_header(message, step + token_size - message, gateway_index, (step - message) // STEP_SIZE - 1)
            message = step + token_size
    return message - member.batches


@register_kernel
def _form_prompt_batch(member, now_ns):
    """Like `_form_batches`, for the oldest prompt alone. Return 0 if there is none."""
    for index in range(member.running_count):
        job = view_job(load_integer(member.running_jobs + 8 * index))
        row_count = min(min(job.token_count, job.prompt_count) - job.position, member.prompt_row_count)
        if row_count > 0:
            size = HEADER_SIZE + STEP_SIZE + row_count * TOKEN_SIZE
            write_header(member.batches, size, job.gateway_index, 1)
            write_step(member.batches + HEADER_SIZE, job.slot, job.position, row_count)
            tokens = job.tokens + job.position * TOKEN_SIZE
            memmove(member.batches + HEADER_SIZE + STEP_SIZE, tokens, row_count * TOKEN_SIZE)
            if job.position + row_count >= job.prompt_count:
                job.due_ns = now_ns + member.interval_ns
            return size
    return 0


@register_kernel
def _wait_for_turn(member):
    """Return the timeout for `epoll_wait`. Until a job is due, input does not wake a first member."""
    now_ns = read_clock_ns(_MONOTONIC, member.scratch + jobs.CLOCK)
    due_ns, ready_due_ns = _find_due_times_ns(member)
    if member.do_prompts_ride and now_ns < due_ns < _NEVER_NS:
        simd.sleep_microseconds((due_ns - now_ns) // 1000 + 1)
        return 0
    return -1 if ready_due_ns == _NEVER_NS else max((ready_due_ns - now_ns + 999_999) // 1_000_000, 0)


@register_kernel
def _schedule_turn(member):
    """Return the size of the batches that a first member runs now."""
    now_ns = read_clock_ns(_MONOTONIC, member.scratch + jobs.CLOCK)
    if _find_due_times_ns(member)[1] > now_ns:
        return 0
    size = 0
    if not member.do_prompts_ride and now_ns < member.turn_at_ns + max(member.interval_ns, 1_000_000):
        size = _form_prompt_batch(member, now_ns)
    if not size:
        member.turn_at_ns, size = now_ns, _form_batches(member, now_ns)
    return size


def _compile_loop(source_digest):
    def run_member(address):
        member = view_member(address)
        events = member.scratch + jobs.EVENTS
        while member.poller >= 0:
            timeout_ms = -1 if member.block_index else _wait_for_turn(member)
            for index in range(native.epoll_wait(member.poller, events, jobs.MAX_EVENT_COUNT, timeout_ms)):
                link = view_link(load_integer(events + index * jobs.EVENT_SIZE + 4))
                size, message = links.receive_input(link), link.input
                if member.block_index and size:
                    _run_turn(member, link.input, size)
                while not member.block_index and message < link.input + size:
                    if load_u32(message + 4) == protocol.TICKET:
                        _open_job(member, message)
                    else:
                        _buffer_tokens(member, link, message)
                    message += load_u32(message)
                links.consume_input(link, size)
            size = 0 if member.block_index else _schedule_turn(member)
            if size:
                _run_turn(member, member.batches, size)
        return source_digest

    return native.compile_loop(run_member)


run_member = _compile_loop(native.compute_source_digest())


class CompiledMember:
    """The slow path. It runs in the loop's thread, between two steps, so the job table needs no lock."""

    def __init__(self, setup):
        self._control = control = MemberControl(setup)
        options, layout, contract = setup.options, control.block.layout, control.block.manifest.contract
        factory = links.LinkFactory(setup.certificate_path, setup.authority_path, options.cipher)
        self._links = {
            each.name: factory.open_link(each.socket, each.is_input, each.gateway_index) for each in setup.peers
        }
        addresses = {name: ctypes.addressof(link) for name, link in self._links.items()}
        inputs = {each.socket.fileno(): addresses[each.name] for each in setup.peers if each.is_input}
        max_job_count, gateway_indexes = options.gateway_count * SLOT_COUNT, range(options.gateway_count)
        self._jobs = {}  # By address, in order of arrival.
        self._job_table, self._running_jobs = (
            (ctypes.c_int64 * max_job_count).from_address(native.allocate_memory(8 * max_job_count)) for _ in range(2)
        )
        self._gateway_links = (ctypes.c_int64 * options.gateway_count)(
            *(addresses.get(f"gateway {index}", 0) for index in gateway_indexes)
        )
        self._kernels = [Kernel(*kernel.fields) for kernel in control.kernels]
        self._state = Member(
            block_index=control.block.block_index,
            is_last=layout.is_last,
            gateway_count=options.gateway_count,
            input_row_size=layout.input_row_size_bytes,
            output_row_size=layout.output_row_size_bytes,
            embedding=control.embedding.ctypes.data if layout.is_first else 0,
            block=ctypes.addressof(self._kernels[0]),
            head=ctypes.addressof(self._kernels[-1]),
            scratch=native.allocate_memory(jobs.SCRATCH_SIZE),
            counters=ctypes.addressof(setup.counters),
            poller=jobs.create_poller(inputs),
            next_link=addresses.get("next", 0),
            ring_link=addresses.get("ring", 0) if layout.is_last else 0,
            gateway_links=ctypes.addressof(self._gateway_links),
            session_keys=native.allocate_memory(options.gateway_count * jobs.KEY_SIZE),
            has_batch_commitments=options.batch_commitments,
            has_hook=options.tamper and control.block.block_index == 1,
            job_table=ctypes.addressof(self._job_table),
            running_jobs=ctypes.addressof(self._running_jobs),
            ended_jobs=native.allocate_memory(8 * max_job_count),
            interval_ns=int(options.interval_ms * 1e6),
            prompt_row_count=options.prompt_row_count,
            do_prompts_ride=options.prompts_ride,
            batches=native.allocate_memory(links.INPUT_SIZE),
            staging=native.allocate_memory(links.OUTPUT_SIZE),
            spool=control.rotate_spool(0, 0),
            segment_targets=native.allocate_memory(8 * MAX_PASS_ROW_COUNT),
            min_rms=contract.min_input_rms,
            max_rms=contract.max_input_rms,
        )
        jobs.load_keys(self._state.session_keys, control.session_keys)
        handlers = {
            links.OPEN_JOB: self._open_job,
            links.CLOSE_JOB: self._close_job,
            links.SELECT_TOKEN: lambda state, _: control.select_exact_token(ctypes.string_at(state, STATE_SIZE)),
            links.ROTATE_SPOOL: lambda size, _: control.rotate_spool(size, len(self._jobs)),
            links.CHANGE_OUTPUT: _flip_first_code,
        }
        jobs.register_handlers(handlers, setup.counters)

    def run_loop(self):
        run_member(ctypes.addressof(self._state))

    def _open_job(self, message, size):
        gateway_index, ticket, key, cache, page_table = self._control.accept_ticket(ctypes.string_at(message, size))
        state, index = self._state, gateway_index * SLOT_COUNT + ticket.slot
        if self._job_table[index]:
            raise protocol.ProtocolError(f"slot={ticket.slot} of gateway_index={gateway_index} is in use")
        token_size = 0 if state.block_index else ticket.capacity * TOKEN_SIZE
        job, job.tokens = jobs.create_job(ticket, gateway_index, [key], token_size)
        job.cache, job.page_table = cache, page_table
        job.due_ns = state.turn_at_ns + state.interval_ns if state.do_prompts_ride else 0
        self._job_table[index] = self._running_jobs[len(self._jobs)] = address = ctypes.addressof(job)
        self._jobs[address] = job
        state.running_count = len(self._jobs)

    def _close_job(self, address, _):
        job = self._jobs.pop(address)
        self._job_table[job.gateway_index * SLOT_COUNT + job.slot] = 0
        self._state.running_count = len(self._jobs)
        if not self._state.block_index:
            self._running_jobs[: len(self._jobs)] = list(self._jobs)


def _flip_first_code(output, size):
    """A misbehaviour hook, in plain Python on the bytes that the loop is about to send."""
    batch = (ctypes.c_uint8 * size).from_address(output)
    batch[HEADER_SIZE + protocol.HEADER.unpack_from(batch)[3] * STEP_SIZE + 4] ^= 1
