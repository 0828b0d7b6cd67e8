"""Variant B's links: mutual TLS 1.3 through libssl, with the handshake in Python and the records in compiled code."""

import ctypes
import socket

import native
from native import load_u32, store_u32
from protocol import HEADER_SIZE, MAX_MESSAGE_SIZE, RECEIVE_SIZE

from shardex.model.kernels.simd import load_integer, register_kernel, store_integer

INPUT_SIZE, OUTPUT_SIZE = 2 * MAX_MESSAGE_SIZE, 4 * MAX_MESSAGE_SIZE
SLICE_SIZE = 128 << 10  # Of one `send`, and of one AEAD record.
WIRE_SIZE = 2 * RECEIVE_SIZE
# Events for `native.call_python`.
FAULT, OPEN_JOB, CLOSE_JOB, SELECT_TOKEN, ROTATE_SPOOL, POLL_CLIENTS, CHANGE_OUTPUT = range(7)
CLOSED_LINK, INVALID_RECORD, INVALID_SIZE, INVALID_STEP, INVALID_ROWS, INVALID_TAG, FAILED_WRITE = range(7)
FAULT_NAMES = ("closed link", "invalid record", "invalid size", "invalid step", "invalid rows", "invalid tag", "write")
MSG_DONTWAIT, MSG_NOSIGNAL = int(socket.MSG_DONTWAIT), int(socket.MSG_NOSIGNAL)
_SSL_ERROR_WANT_READ, _GET_TAG, _SET_TAG = 2, 0x10, 0x11

# `ssl` is 0 for AEAD records. `wire` holds ciphertext. `gateway_index` is -1 unless the peer is a gateway.
Link, view_link = native.define_record(
    "Link",
    "descriptor gateway_index ssl read_bio write_bio encryptor decryptor sent_count received_count scratch "
    "wire wire_size input input_size output output_size",
)


@register_kernel
def require(condition, fault):
    """The FAULT handler does not return."""
    if not condition:
        native.call_python(FAULT, fault, 0)


@register_kernel
def read_clock_ns(clock_id, scratch):
    native.clock_gettime(clock_id, scratch)
    return load_integer(scratch) * 1_000_000_000 + load_integer(scratch + 8)


@register_kernel
def _run_cipher(context, sequence, source, target, size, tag, is_encrypting, scratch):
    store_integer(scratch, sequence)  # The nonce.
    store_integer(scratch + 8, 0)
    native.cipher_init(context, 0, 0, 0, scratch, is_encrypting)
    native.cipher_update(context, target, scratch + 16, source, size)
    if not is_encrypting:
        native.cipher_control(context, _SET_TAG, 16, tag)
    require(native.cipher_final(context, scratch + 32, scratch + 16) == 1, INVALID_RECORD)
    if is_encrypting:
        native.cipher_control(context, _GET_TAG, 16, tag)


@register_kernel
def receive_input(link):
    """Append the socket's plaintext to `link.input`, and return the size of the complete messages there."""
    size = native.recv(link.descriptor, link.wire + link.wire_size, RECEIVE_SIZE, MSG_DONTWAIT)
    require(size > 0, CLOSED_LINK)
    if link.ssl:
        for offset in range(0, size, SLICE_SIZE):  # A memory BIO never shrinks.
            native.bio_write(link.read_bio, link.wire + offset, min(SLICE_SIZE, size - offset))
            while native.bio_pending(link.read_bio):
                count = native.ssl_read(link.ssl, link.input + link.input_size, INPUT_SIZE - link.input_size)
                if count <= 0:
                    require(native.ssl_get_error(link.ssl, count) == _SSL_ERROR_WANT_READ, INVALID_RECORD)
                    break
                link.input_size += count
    else:
        record, stop = link.wire, link.wire + link.wire_size + size
        while stop - record >= 4:
            count = load_u32(record)
            require(count <= SLICE_SIZE, INVALID_RECORD)
            if stop - record < count + 20:
                break
            target, tag = link.input + link.input_size, record + 4 + count
            _run_cipher(link.decryptor, link.received_count, record + 4, target, count, tag, 0, link.scratch)
            link.received_count += 1
            link.input_size += count
            record += count + 20
        link.wire_size = stop - record
        native.memmove(link.wire, record, link.wire_size)
    complete_size = 0
    while link.input_size - complete_size >= HEADER_SIZE:
        size = load_u32(link.input + complete_size)
        require(HEADER_SIZE <= size <= MAX_MESSAGE_SIZE, INVALID_SIZE)
        if complete_size + size > link.input_size:
            break
        complete_size += size
    return complete_size


@register_kernel
def consume_input(link, size):
    link.input_size -= size
    if size and link.input_size:
        native.memmove(link.input, link.input + size, link.input_size)


@register_kernel
def reserve_output(link, size):
    require(link.output_size + size <= OUTPUT_SIZE, INVALID_SIZE)
    link.output_size += size
    return link.output + link.output_size - size


@register_kernel
def queue_message(link, message):
    native.memmove(reserve_output(link, load_u32(message)), message, load_u32(message))


@register_kernel
def flush_output(link):
    """Sends block. A product needs a backlog and EPOLLOUT instead, since a peer may stop reading."""
    wire = link.scratch + 64
    for offset in range(0, link.output_size, SLICE_SIZE):
        source, size = link.output + offset, min(SLICE_SIZE, link.output_size - offset)
        if link.ssl:
            require(native.ssl_write(link.ssl, source, size) == size, FAILED_WRITE)
            size = native.bio_read(link.write_bio, wire, 2 * SLICE_SIZE)
        else:
            store_u32(wire, size)
            _run_cipher(link.encryptor, link.sent_count, source, wire + 4, size, wire + 4 + size, 1, link.scratch)
            link.sent_count += 1
            size += 20
        require(native.send(link.descriptor, wire, size, MSG_NOSIGNAL) == size, CLOSED_LINK)
    link.output_size = 0


def _call_openssl(name, *arguments, result_type=ctypes.c_int):
    """Raise OSError if the function returns 0 or less."""
    function = native.libssl[name]
    function.restype = result_type
    result = function(*(ctypes.c_int64(each) if isinstance(each, int) else each for each in arguments))
    if result_type and result <= 0:
        raise OSError(f"{name} returned {result}")
    return result


def _create_object(name, *arguments):
    return _call_openssl(name, *arguments, result_type=ctypes.c_int64)


class LinkFactory:
    def __init__(self, certificate_path, authority_path, cipher):
        self._cipher = cipher
        self._context = context = _create_object("SSL_CTX_new", _create_object("TLS_method"))
        self._scratch, self._wire = native.allocate_memory(4 * SLICE_SIZE), native.allocate_memory(WIRE_SIZE)
        _call_openssl("SSL_CTX_ctrl", context, 123, 0x0304, 0)  # The minimum version is TLS 1.3.
        _call_openssl("SSL_CTX_set_num_tickets", context, 0)
        _call_openssl("SSL_CTX_use_certificate_chain_file", context, bytes(certificate_path))
        _call_openssl("SSL_CTX_use_PrivateKey_file", context, bytes(certificate_path), 1)
        _call_openssl("SSL_CTX_load_verify_file", context, bytes(authority_path))
        _call_openssl("SSL_CTX_set_verify", context, 3, 0, result_type=None)  # Both peers need a certificate.

    def open_link(self, peer_socket, is_server, gateway_index):
        ssl = _create_object("SSL_new", self._context)
        _call_openssl("SSL_set_fd", ssl, peer_socket.fileno())
        _call_openssl("SSL_accept" if is_server else "SSL_connect", ssl)
        link = Link(descriptor=peer_socket.fileno(), gateway_index=gateway_index, scratch=self._scratch)
        link.input, link.output = native.allocate_memory(INPUT_SIZE), native.allocate_memory(OUTPUT_SIZE)
        if self._cipher == "tls":
            link.ssl, link.wire = ssl, self._wire
            link.read_bio, link.write_bio = (_create_object("BIO_new", _create_object("BIO_s_mem")) for _ in range(2))
            _call_openssl("SSL_set_bio", ssl, link.read_bio, link.write_bio, result_type=None)
            return link
        keys, label = ctypes.create_string_buffer(64), b"EXPERIMENTAL shardex data"
        _call_openssl("SSL_export_keying_material", ssl, keys, 64, label, len(label), 0, 0, 0)
        link.wire, cipher = native.allocate_memory(WIRE_SIZE), _create_object("EVP_aes_256_gcm")
        link.encryptor, link.decryptor = (_create_object("EVP_CIPHER_CTX_new") for _ in range(2))
        _call_openssl("EVP_CipherInit_ex", link.encryptor, cipher, 0, keys[32 * is_server :][:32], 0, 1)
        _call_openssl("EVP_CipherInit_ex", link.decryptor, cipher, 0, keys[32 * (not is_server) :][:32], 0, 0)
        return link
