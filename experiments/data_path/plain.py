"""Variant A: the same protocol in plain Python, with one blocking loop, columnar batches and one kernel call per pass.

It uses the `ssl` module's memory BIOs and the blake3 wheel, which are the cheapest choices for interpreted code.
"""

import contextlib
import os
import select
import socket
import ssl
import struct
import time
from array import array
from hmac import compare_digest

import numpy as np
import protocol
from blake3 import blake3
from control import SEGMENT_SIZE, GatewayControl, MemberControl
from protocol import (
    BATCH,
    COMMITMENT_SIZE,
    DIGEST_SIZE,
    HEADER,
    HEADER_SIZE,
    LAST_ROW_SIZE,
    MAX_HEAD_ROW_COUNT,
    MAX_PASS_ROW_COUNT,
    STATE_SIZE,
    STEP,
    STEP_SIZE,
    TAG_SIZE,
    TICKET,
    TOKEN_SIZE,
    VOCABULARY_SIZE,
    ProtocolError,
)

from shardex.model.kernels.launch import load_kernels
from shardex.model.kernels.program import BATCH_LENGTH

_pack_header, _unpack_header, _pack_step, _iterate_steps = HEADER.pack, HEADER.unpack_from, STEP.pack, STEP.iter_unpack
_pack_count, _pack_segment = struct.Struct("<Q").pack, struct.Struct("<4q").pack_into
_pack_pass, _pack_zero = struct.Struct("<3q").pack_into, struct.Struct("<8x").pack_into
_SEGMENTS_OFFSET = 8 * BATCH_LENGTH
_MSG_DONTWAIT = int(socket.MSG_DONTWAIT)


class Link:
    def __init__(self, peer, contexts):
        self.socket, self.gateway_index, self._unparsed = peer.socket, peer.gateway_index, b""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = contexts[peer.is_input].wrap_bio(self._incoming, self._outgoing, peer.is_input)
        self._read, self._write = tls._sslobj.read, tls._sslobj.write  # Without the wrappers' Python frames.
        while not tls.version():
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.do_handshake()
            self.socket.sendall(self._outgoing.read())
            if not tls.version():
                self._incoming.write(self.socket.recv(1 << 16))
        self._tls = tls

    def receive_messages(self, buffer):
        size, incoming, parts = self.socket.recv_into(buffer), self._incoming, [self._unparsed]
        if not size:
            raise ConnectionError("the peer closed the link")
        incoming.write(buffer[:size])
        try:
            while incoming.pending:
                parts.append(self._read(16384))
        except ssl.SSLWantReadError:
            pass
        content, messages, offset = b"".join(parts), [], 0
        while offset + HEADER_SIZE <= len(content):
            size = _unpack_header(content, offset)[0]
            if not HEADER_SIZE <= size <= protocol.MAX_MESSAGE_SIZE:
                raise ProtocolError(f"size_bytes={size} is out of range")
            if offset + size > len(content):
                break
            messages.append(content[offset : offset + size])
            offset += size
        self._unparsed = content[offset:]
        return messages

    def send_content(self, content):
        self._write(content)
        self.socket.sendall(self._outgoing.read())


def open_links(setup):
    contexts = [ssl.SSLContext(each) for each in (ssl.PROTOCOL_TLS_CLIENT, ssl.PROTOCOL_TLS_SERVER)]
    for context in contexts:
        context.minimum_version, context.check_hostname = ssl.TLSVersion.TLSv1_3, False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(setup.authority_path)
        context.load_cert_chain(setup.certificate_path)
    contexts[1].num_tickets = 0
    return {peer.name: Link(peer, contexts) for peer in setup.peers}


def encode_batch(gateway_index, step_count, parts):
    content = b"".join(parts)
    return _pack_header(HEADER_SIZE + len(content), BATCH, gateway_index, step_count) + content


class Job:
    __slots__ = (
        *("slot", "gateway_index", "prompt_count", "capacity", "position", "input_hash", "output_hash", "key"),
        *("cache", "page_table", "tokens", "token_count", "due_s", "request", "link", "commitments"),
    )

    def __init__(self, ticket, gateway_index):
        self.slot, self.prompt_count, self.capacity = ticket.slot, ticket.prompt_count, ticket.capacity
        self.gateway_index, self.position, self.token_count, self.tokens = gateway_index, 0, 0, b""
        self.input_hash, self.output_hash = blake3(ticket.ticket_id), blake3(ticket.ticket_id)


class PlainMember:
    def __init__(self, setup):
        self._control = control = MemberControl(setup)
        self._options, self._counters, self._links = setup.options, setup.counters, open_links(setup)
        self._poller, self._inputs = select.epoll(), {}
        for peer in setup.peers:
            if peer.is_input:
                self._poller.register(peer.socket, select.EPOLLIN)
                self._inputs[peer.socket.fileno()] = self._links[peer.name]
        self._jobs = [{} for _ in range(setup.options.gateway_count)]  # By gateway and slot.
        self._block_index, self._is_last = control.block.block_index, control.block.layout.is_last
        self._input_row_size = control.block.layout.input_row_size_bytes
        self._output_row_size = control.block.layout.output_row_size_bytes
        self._run_tasks = load_kernels().run_tasks
        self._views = [(each, each.workspace.data, each.header.view(np.uint8).data) for each in control.kernels]
        self._finished_offset = 8 * int(control.kernels[0].header[1])
        self._spool, self._spool_size = control.rotate_spool(0, 0), 0
        self._tickets, self._turn_at_s, self._interval_s = [], 0.0, setup.options.interval_ms / 1000

    def run_loop(self):
        buffer, poll, inputs = memoryview(bytearray(protocol.RECEIVE_SIZE // 4)), self._poller.poll, self._inputs
        if not self._block_index:
            self._run_scheduler(buffer)
        while True:
            for descriptor, _ in poll(-1, 8):
                if messages := inputs[descriptor].receive_messages(buffer):
                    self._run_turn(messages)

    def _run_scheduler(self, buffer):
        """The first member's loop; see `compiled_member`. Prompts always ride with the decode steps."""
        while True:
            jobs = [job for each in self._jobs for job in each.values()]
            timeout_s = min([job.due_s for job in jobs], default=0.0) - time.monotonic()
            if timeout_s > 0:
                time.sleep(timeout_s)
                timeout_s = 0
            else:
                due_s = min([job.due_s for job in jobs if job.tokens], default=None)
                timeout_s = -1 if due_s is None else max(due_s - time.monotonic(), 0)
            for descriptor, _ in self._poller.poll(timeout_s, 16):
                link = self._inputs[descriptor]
                for message in link.receive_messages(buffer):
                    self._buffer_tokens(link, message)
            now_s = time.monotonic()
            if any([job.tokens and job.due_s <= now_s for each in self._jobs for job in each.values()]):  # noqa: C419
                self._turn_at_s = now_s
                self._run_turn(self._form_batches(now_s + self._interval_s))

    def _buffer_tokens(self, link, message):  # noqa: RET503
        size, kind, gateway_index, step_count = _unpack_header(message)
        if kind == TICKET:
            return self._open_job(message)
        jobs, offset = self._jobs[gateway_index], HEADER_SIZE + step_count * STEP_SIZE
        if link.gateway_index not in (-1, gateway_index) or max(array("I", message[offset:])) >= VOCABULARY_SIZE:
            raise ProtocolError(f"gateway_index={gateway_index} is another link's, or a token is out of range")
        for slot, position, row_count in _iterate_steps(message[HEADER_SIZE:offset]):
            job, stop = jobs[slot], position + row_count
            limit = job.prompt_count if position < job.prompt_count else min(position + 1, job.capacity)
            if position != job.token_count or not position < stop <= limit:
                raise ProtocolError(f"position={position} and row_count={row_count} do not continue slot={slot}")
            job.tokens += message[offset : (offset := offset + row_count * TOKEN_SIZE)]
            job.token_count = stop
        if offset != size:
            raise ProtocolError(f"size_bytes={size} does not match the steps")

    def _form_batches(self, due_s):
        messages, budget = [], self._options.prompt_row_count
        for gateway_index, jobs in enumerate(self._jobs):
            steps, tokens = [], []
            for job in jobs.values():
                if job.tokens:
                    row_count = 1
                    if job.position < job.prompt_count:
                        budget -= (row_count := min(job.prompt_count - job.position, budget))
                        if not row_count:
                            continue
                    steps.append(_pack_step(job.slot, job.position, row_count))
                    tokens.append(job.tokens[: row_count * TOKEN_SIZE])
                    job.tokens = job.tokens[row_count * TOKEN_SIZE :]
                    if job.position + row_count >= job.prompt_count:
                        job.due_s = due_s
            if steps:
                messages.append(encode_batch(gateway_index, len(steps), steps + tokens))
        return messages

    def _open_job(self, message):
        started_at_ns = time.thread_time_ns()
        gateway_index, ticket, key, cache, page_table = self._control.accept_ticket(message)
        job = Job(ticket, gateway_index)
        if self._jobs[gateway_index].setdefault(ticket.slot, job) is not job:
            raise ProtocolError(f"slot={ticket.slot} of gateway_index={gateway_index} is in use")
        job.key, job.cache, job.page_table = key, cache, page_table
        job.due_s = self._turn_at_s + self._interval_s
        if not self._is_last:
            self._tickets.append(message)
        self._counters[protocol.CONTROL_NS] += time.thread_time_ns() - started_at_ns

    def _run_turn(self, messages):
        batches, all_steps, all_rows, row_size = [], [], [], self._input_row_size
        for message in messages:
            size, kind, gateway_index, step_count = _unpack_header(message)
            if kind == TICKET:
                self._open_job(message)
                continue
            jobs, offset = self._jobs[gateway_index], HEADER_SIZE + step_count * STEP_SIZE
            steps, total_count, sampled_count = [], 0, 0
            for slot, position, row_count in _iterate_steps(table := message[HEADER_SIZE:offset]):
                job, stop = jobs[slot], position + row_count
                limit = job.prompt_count if position < job.prompt_count else min(position + 1, job.capacity)
                if position != job.position or not position < stop <= limit:
                    raise ProtocolError(f"position={position} and row_count={row_count} do not continue slot={slot}")
                job.position = stop
                steps.append((job, position, stop))
                total_count += row_count
                sampled_count += stop >= job.prompt_count
            rows = message[offset : (offset := offset + total_count * row_size)]
            column_size = COMMITMENT_SIZE * (
                min(sampled_count, 1) if self._options.batch_commitments else sampled_count
            )
            if size != offset + self._block_index * column_size:
                raise ProtocolError(f"size_bytes={size} does not match the steps")
            batches.append((gateway_index, steps, table, rows, message[offset:]))
            all_steps += steps
            all_rows.append(rows)
        if not batches:
            return
        outputs = self._compute_steps(all_steps, b"".join(all_rows))
        self._send_batches(messages, batches, outputs)
        self._counters[protocol.TURNS] += 1

    def _compute_steps(self, steps, rows):
        """Return the output rows of all steps."""
        block, row_size, header = self._control.block, self._input_row_size, self._views[0][2]
        if self._block_index and block._check_rows(rows, *block._check_arguments) <= 0:
            raise ProtocolError("a row is outside the manifest's range")
        if not self._block_index:
            rows, row_size = self._control.embedding.take(np.frombuffer(rows, "<u4"), 0).tobytes(), STATE_SIZE
        outputs, offset, segment_count, row_count, output_count, is_last = [], 0, 0, 0, 0, self._is_last
        for job, position, stop in steps:
            while position < stop:
                count = min(stop - position, MAX_PASS_ROW_COUNT - row_count)
                segment_output_count = position + count >= job.prompt_count if is_last else count
                _pack_segment(
                    header, _SEGMENTS_OFFSET + 32 * segment_count, job.page_table, position, count, segment_output_count
                )
                segment_count += 1
                row_count += count
                output_count += segment_output_count
                position += count  # noqa: PLW2901
                if row_count == MAX_PASS_ROW_COUNT:
                    part = rows[offset : (offset := offset + row_count * row_size)]
                    outputs += self._run_pass(part, row_count, output_count, segment_count)
                    segment_count = row_count = output_count = 0
        if row_count:
            outputs += self._run_pass(rows[offset:], row_count, output_count, segment_count)
        return b"".join(outputs)

    def _run_kernel(self, index, rows, row_count, output_count, segment_count):
        kernel, workspace, header = self._views[index]
        workspace[kernel.input_offset : kernel.input_offset + len(rows)] = rows
        _pack_zero(header, 0)
        _pack_zero(header, self._finished_offset)
        _pack_pass(header, 40, row_count, output_count, segment_count)
        started_at_ns = time.thread_time_ns()
        self._run_tasks(*kernel.arguments)
        self._counters[protocol.KERNEL_NS] += time.thread_time_ns() - started_at_ns
        return workspace[kernel.output_offset :]

    def _run_pass(self, rows, row_count, output_count, segment_count):
        outputs = self._run_kernel(0, rows, row_count, output_count, segment_count)
        self._counters[protocol.PASSES] += 1
        if not self._is_last:
            return [outputs[: output_count * self._output_row_size].tobytes()]
        parts = []
        for start in range(0, output_count, MAX_HEAD_ROW_COUNT):
            count = min(MAX_HEAD_ROW_COUNT, output_count - start)
            states = outputs[start * STATE_SIZE : (start + count) * STATE_SIZE].tobytes()
            tokens = self._run_kernel(1, states, count, count, 0)[: 8 * count].cast("f")[1::2].tolist()
            for row, token in enumerate(tokens):
                state = states[row * STATE_SIZE : (row + 1) * STATE_SIZE]
                token = int(token) if token >= 0 else self._control.select_exact_token(state)  # noqa: PLW2901
                parts += (state, token.to_bytes(TOKEN_SIZE, "little"))
        return parts

    def _send_batches(self, messages, batches, outputs):
        row_size, output_row_size, is_last = self._input_row_size, self._output_row_size, self._is_last
        has_batch_commitments, has_ring = self._options.batch_commitments, is_last and self._options.ring
        results, ring_batches, output_offset = [], [], 0
        for gateway_index, steps, table, rows, commitments in batches:
            offset, output_start, column, sampled_steps, next_steps, next_tokens = 0, output_offset, [], [], [], []
            for job, position, stop in steps:
                job.input_hash.update(rows[offset : (offset := offset + (stop - position) * row_size)])
                is_sampled = stop >= job.prompt_count
                output_size = (is_sampled if is_last else stop - position) * output_row_size
                job.output_hash.update(outputs[output_offset : (output_offset := output_offset + output_size)])
                if not is_sampled:
                    continue
                digests = job.input_hash.digest(), job.output_hash.digest()
                if has_batch_commitments:
                    column += digests
                else:
                    column += (
                        digests[1],
                        blake3(_pack_count(stop) + digests[0] + digests[1], key=job.key).digest(TAG_SIZE),
                    )
                if is_last:
                    sampled_steps.append(_pack_step(job.slot, stop - 1, 1))
                if stop == job.capacity:
                    del self._jobs[gateway_index][job.slot]
                elif has_ring:
                    next_steps.append(_pack_step(job.slot, stop, 1))
                    next_tokens.append(outputs[output_offset - TOKEN_SIZE : output_offset])
            if has_batch_commitments and column:
                digests = blake3(b"".join(column[::2])).digest(), blake3(b"".join(column[1::2])).digest()
                key = self._control.session_keys[gateway_index]
                column = [digests[1], blake3(digests[0] + digests[1], key=key).digest(TAG_SIZE)]
            parts = [
                *(sampled_steps if is_last else (table,)),
                outputs[output_start:output_offset],
                commitments,
                *column,
            ]
            if sampled_steps or not is_last:
                results.append(
                    (gateway_index, encode_batch(gateway_index, len(sampled_steps if is_last else steps), parts))
                )
            if next_steps:
                ring_batches.append(encode_batch(gateway_index, len(next_steps), next_steps + next_tokens))
        self._spool_size += os.writev(self._spool, messages + [batch for _, batch in results])
        if ring_batches:
            self._links["ring"].send_content(b"".join(ring_batches))
        if is_last:
            for gateway_index, batch in results:
                self._links[f"gateway {gateway_index}"].send_content(batch)
        else:
            self._links["next"].send_content(b"".join(self._tickets + [batch for _, batch in results]))
            self._tickets.clear()
        if self._spool_size >= SEGMENT_SIZE:
            self._spool, self._spool_size = self._control.rotate_spool(self._spool_size, sum(map(len, self._jobs))), 0


def _verify_tags(commitments, offset, stride, keys, prefix, input_digest, last_digest):
    for key in keys:
        digest = commitments[offset : offset + DIGEST_SIZE]
        tag = blake3(prefix + input_digest + digest, key=key).digest(TAG_SIZE)
        if not compare_digest(tag, commitments[offset + DIGEST_SIZE : offset + COMMITMENT_SIZE]):
            raise ProtocolError("invalid tag")
        input_digest, offset = digest, offset + stride
    if input_digest != last_digest:
        raise ProtocolError("invalid tag: the last digest does not cover the received rows")


class PlainGateway:
    def __init__(self, setup):
        self._control = control = GatewayControl(setup, self._open_job)
        self._setup, self._links, self._jobs = setup, open_links(setup), {}
        self._poller, self._chains = select.epoll(), {}
        self._poller.register(control.poller.fileno(), select.EPOLLIN)
        for index, keys in enumerate(control.session_keys):
            link = self._links[f"last {index}"]
            self._poller.register(link.socket, select.EPOLLIN)
            self._chains[link.socket.fileno()] = link, self._links[f"first {index}"], keys

    def run_loop(self):
        buffer, counters = memoryview(bytearray(protocol.RECEIVE_SIZE // 4)), self._setup.counters
        while True:
            for descriptor, _ in self._poller.poll(-1, 128):
                if chain := self._chains.get(descriptor):
                    for message in chain[0].receive_messages(buffer):
                        self._release_tokens(chain[1], self._verify_batch(chain[0], chain[2], message))
                else:
                    started_at_ns = time.thread_time_ns()
                    self._control.poll_clients()
                    counters[protocol.CONTROL_NS] += time.thread_time_ns() - started_at_ns
            counters[protocol.TURNS] += 1

    def _open_job(self, request, messages):
        job = self._jobs[request.ticket.slot] = Job(request.ticket, self._setup.index)
        job.input_hash.update(request.prompt)
        job.position, job.request, job.key = job.prompt_count - 1, request, request.job_keys
        job.link, job.commitments = self._links[f"last {request.chain_index}"], b""
        self._links[f"first {request.chain_index}"].send_content(messages)

    def _verify_batch(self, link, session_keys, message):
        """Return the jobs and their tokens."""
        size, kind, gateway_index, step_count = _unpack_header(message)
        has_batch_commitments, offset = self._setup.options.batch_commitments, HEADER_SIZE + step_count * STEP_SIZE
        stride = COMMITMENT_SIZE * (1 if has_batch_commitments else step_count)
        commitments, commitment_offset = message[offset + step_count * LAST_ROW_SIZE :], 0
        if (kind, gateway_index, len(commitments)) != (BATCH, self._setup.index, len(session_keys) * stride):
            raise ProtocolError(f"kind={kind}, gateway_index={gateway_index} or size_bytes={size} is invalid")
        tokens, all_digests = [], []
        for slot, position, _ in _iterate_steps(message[HEADER_SIZE:offset]):
            job, row = self._jobs[slot], message[offset : (offset := offset + LAST_ROW_SIZE)]
            token = row[STATE_SIZE:]
            if job.link is not link or not position == job.position < job.capacity:
                raise ProtocolError(f"position={position} does not continue slot={slot}")
            job.position = position + 1
            digests = job.input_hash.digest(), job.output_hash.update(row).digest()
            job.input_hash.update(token)
            if has_batch_commitments:
                all_digests += digests
            else:
                _verify_tags(commitments, commitment_offset, stride, job.key, _pack_count(position + 1), *digests)
                job.commitments = commitments, commitment_offset
                commitment_offset += COMMITMENT_SIZE
            tokens.append((job, token))
        if has_batch_commitments:
            digests = blake3(b"".join(all_digests[::2])).digest(), blake3(b"".join(all_digests[1::2])).digest()
            _verify_tags(commitments, 0, stride, session_keys, b"", *digests)
        return tokens

    def _release_tokens(self, first_link, tokens):
        if not self._setup.options.ring and (
            running := [each for each in tokens if each[0].position < each[0].capacity]
        ):
            parts = [_pack_step(job.slot, job.position, 1) for job, _ in running] + [token for _, token in running]
            first_link.send_content(encode_batch(self._setup.index, len(running), parts))
        suffixes = self._control.event_suffixes
        for job, token in tokens:
            request = job.request
            event = request.event_prefix + suffixes[int.from_bytes(token, "little")]
            request.client.send(b"%x\r\n%b" % (len(event) - 2, event), _MSG_DONTWAIT)
            if job.position == job.capacity:
                self._control.close_request(request, self._jobs.pop(job.slot).commitments)
