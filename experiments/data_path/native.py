"""What compiled code needs from outside Numba: libc, OpenSSL, the product's kernels, records and a Python callback.

Every function is called by a symbol that `add_symbol` binds at import. The machine code thus holds no address, and
Numba's disk cache works. A ctypes function pointer as a global would disable it; see primitives.py.
"""

import ctypes
import mmap
from pathlib import Path

import numba
import numpy as np
from blake3 import blake3
from llvmlite import binding
from numba import float64, int32, int64, types
from numba.extending import intrinsic

from shardex.model.kernels import compilation, interpreter, simd

libc, libcrypto, libssl = (ctypes.CDLL(name) for name in (None, "libcrypto.so.3", "libssl.so.3"))
_SOURCE_NAMES = ("protocol.py", "native.py", "compiled_link.py", "compiled_jobs.py")


def declare_address(name, address, signature):
    binding.add_symbol(f"floor_{name}", address)
    return types.ExternalFunction(f"floor_{name}", signature)


def declare_function(library, name, result_type, argument_count):
    """All arguments are passed as int64, which is valid for integers and pointers on x86-64 and AArch64 Linux."""
    function = getattr(library, name)
    function.argtypes = [ctypes.c_int64] * argument_count
    function.restype = ctypes.c_int64 if result_type == int64 else ctypes.c_int32
    return declare_address(name, ctypes.cast(function, ctypes.c_void_p).value, result_type(*[int64] * argument_count))


def _declare_run_tasks():
    """Call the product's entry point by Numba's convention: (result, exception, *arguments) -> status."""
    (result,) = (
        result
        for owner in compilation._owners
        for result in getattr(owner, "overloads", {}).values()
        if result.entry_point is interpreter.run_tasks
    )
    address = result.library.get_pointer_to_function(result.fndesc.llvm_func_name)
    return declare_address("run_tasks", address, int32(int64, int64, int64, int64, int64, float64, int64, int64))


run_tasks = _declare_run_tasks()
memmove = declare_function(libc, "memmove", int64, 3)
recv = declare_function(libc, "recv", int64, 4)
send = declare_function(libc, "send", int64, 4)
writev = declare_function(libc, "writev", int64, 3)
epoll_wait = declare_function(libc, "epoll_wait", int32, 4)
clock_gettime = declare_function(libc, "clock_gettime", int32, 2)
compare_secrets = declare_function(libcrypto, "CRYPTO_memcmp", int32, 3)
sha256_update = declare_function(libcrypto, "SHA256_Update", int32, 3)
sha256_init = declare_function(libcrypto, "SHA256_Init", int32, 1)
sha256_final = declare_function(libcrypto, "SHA256_Final", int32, 2)
bio_read = declare_function(libcrypto, "BIO_read", int32, 3)
bio_write = declare_function(libcrypto, "BIO_write", int32, 3)
bio_pending = declare_function(libcrypto, "BIO_ctrl_pending", int64, 1)
cipher_init = declare_function(libcrypto, "EVP_CipherInit_ex", int32, 6)
cipher_update = declare_function(libcrypto, "EVP_CipherUpdate", int32, 5)
cipher_final = declare_function(libcrypto, "EVP_CipherFinal_ex", int32, 3)
cipher_control = declare_function(libcrypto, "EVP_CIPHER_CTX_ctrl", int32, 4)
ssl_read = declare_function(libssl, "SSL_read", int32, 3)
ssl_write = declare_function(libssl, "SSL_write", int32, 3)
ssl_get_error = declare_function(libssl, "SSL_get_error", int32, 2)

# The slow path: `call_python(event, first, second)` takes the GIL, and calls the handler of the event.
event_handlers = {}
_callback = ctypes.CFUNCTYPE(*[ctypes.c_int64] * 4)(lambda event, first, second: event_handlers[event](first, second))
call_python = declare_address("call_python", ctypes.cast(_callback, ctypes.c_void_p).value, int64(int64, int64, int64))

load_u32 = simd.define_intrinsic(
    int64(int64), lambda builder, address: builder.zext(simd.emit_load(builder, simd.I32, address), simd.I64)
)
store_u32 = simd.define_intrinsic(
    types.void(int64, int64),
    lambda builder, address, value: simd.emit_store(builder, address, builder.trunc(value, simd.I32)),
)
store_u8 = simd.define_intrinsic(
    types.void(int64, int64),
    lambda builder, address, value: simd.emit_store(builder, address, builder.trunc(value, simd.I8)),
)


def define_record(name, integer_names, float_names=""):
    """Return a ctypes class for Python, and an intrinsic that views the same fields at an address in compiled code."""
    fields = [(field, ctypes.c_int64) for field in integer_names.split()]
    fields += [(field, ctypes.c_double) for field in float_names.split()]
    structure = type(name, (ctypes.Structure,), {"_fields_": fields})
    record_type = numba.from_dtype(np.dtype(structure))

    @intrinsic
    def view_record(_, address):
        def generate_code(context, builder, _signature, arguments):
            return builder.inttoptr(arguments[0], context.get_value_type(record_type))

        return record_type(int64), generate_code

    return structure, view_record


_mappings = []


def allocate_memory(size):
    """Return the address of zeroed memory that lasts as long as the process. Untouched pages cost nothing."""
    _mappings.append(mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE))
    return ctypes.addressof(ctypes.c_char.from_buffer(_mappings[-1]))


def compute_source_digest():
    """An entry point returns this number, so that Numba's cache key covers the files of its callees."""
    sources = b"".join(Path(__file__).with_name(name).read_bytes() for name in _SOURCE_NAMES)
    return int.from_bytes(blake3(sources).digest(7))


def compile_loop(function):
    return numba.njit((int64,), nogil=True, cache=True, **simd.COMPILER_OPTIONS)(function)
