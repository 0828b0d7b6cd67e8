"""Times digests and ciphers in compiled code with warm caches, and tests which bindings Numba can cache on disk."""

import ctypes
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import compiled_link
import native
import numba
from blake3 import blake3
from numba import int32

sodium = ctypes.CDLL("libsodium.so.23")
sodium.sodium_init()
blake2b = native.declare_function(sodium, "crypto_generichash", int32, 6)
sodium_sha256 = native.declare_function(sodium, "crypto_hash_sha256", int32, 3)
sodium_chacha = native.declare_function(sodium, "crypto_aead_chacha20poly1305_ietf_encrypt", int32, 9)
sodium_aes = native.declare_function(sodium, "crypto_aead_aes256gcm_encrypt", int32, 9)
evp_digest = native.declare_function(native.libcrypto, "EVP_Digest", int32, 6)
NAMES = (
    "OpenSSL SHA256_Init/Update/Final",
    "OpenSSL EVP_Digest, SHA-256",
    "libsodium SHA-256",
    "libsodium BLAKE2b",
    "OpenSSL EVP AES-256-GCM",
    "libsodium AES-256-GCM",
    "libsodium ChaCha20-Poly1305",
)
SIZES = (272, 4096, 65536)
CACHE_TEST = """
import ctypes, numba
from llvmlite import binding
pointer = ctypes.CDLL(None).getpid
pointer.argtypes, pointer.restype = [], ctypes.c_int
binding.add_symbol("test_getpid", ctypes.cast(pointer, ctypes.c_void_p).value)
symbol = numba.types.ExternalFunction("test_getpid", numba.int32())
def call_global_pointer(): return pointer()
def call_argument_pointer(function): return function()
def call_symbol(): return symbol()
for function, arguments in ((call_global_pointer, ()), (call_argument_pointer, (pointer,)), (call_symbol, ())):
    compiled = numba.njit(cache=True)(function)
    compiled(*arguments)
    print(function.__name__, "is cached" if compiled.stats.cache_hits else "is not cached")
"""


@numba.njit
def run_primitive(index, size, count, memory, digest, cipher):
    source, target, scratch = memory + 4096, memory + (1 << 20), memory + 1024
    for sequence in range(count):
        if index == 0:
            native.sha256_init(scratch)
            native.sha256_update(scratch, source, size)
            native.sha256_final(target, scratch)
        elif index == 1:
            evp_digest(source, size, target, 0, digest, 0)
        elif index == 2:
            sodium_sha256(target, source, size)
        elif index == 3:
            blake2b(target, 32, source, size, 0, 0)
        elif index == 4:
            compiled_link._run_cipher(cipher, sequence, source, target, size, target + size, 1, scratch)
        elif index == 5:
            sodium_aes(target, 0, source, size, 0, 0, 0, memory, memory)
        else:
            sodium_chacha(target, 0, source, size, 0, 0, 0, memory, memory)


def measure_ns(function, count):
    durations_ns = []
    for _ in range(5):
        started_at_ns = time.thread_time_ns()
        function(count)
        durations_ns.append((time.thread_time_ns() - started_at_ns) // count)
    return sorted(durations_ns)[2]


def main():
    memory, create_object = native.allocate_memory(2 << 20), compiled_link._create_object
    digest, cipher = create_object("EVP_MD_fetch", 0, b"SHA256", 0), create_object("EVP_CIPHER_CTX_new")
    compiled_link._call_openssl("EVP_CipherInit_ex", cipher, create_object("EVP_aes_256_gcm"), 0, bytes(32), 0, 1)
    print("ns per call for sizes", SIZES)
    for index, name in enumerate(NAMES):
        print(
            name,
            [
                measure_ns(lambda count: run_primitive(index, size, count, memory, digest, cipher), 2_000_000 // size)  # noqa: B023
                for size in SIZES
            ],
        )
    contents = [bytes(size) for size in SIZES]
    print(
        "blake3 wheel, from Python",
        [measure_ns(lambda count: [blake3(each).digest() for _ in range(count)], 200) for each in contents],  # noqa: B023
    )
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "cache_test.py")).write_text(CACHE_TEST)
        for _ in range(2):
            output = subprocess.run([sys.executable, path], capture_output=True, text=True, check=True).stdout
        print(output, end="")


if __name__ == "__main__":
    main()
