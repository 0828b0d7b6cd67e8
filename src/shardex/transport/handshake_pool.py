"""Threads for the TLS handshakes of a listener that thousands of nodes dial at once.

A handshake takes milliseconds in OpenSSL, which releases the GIL. On the event loop, handshakes would be limited to one
core, and would delay every step of the store reads that leases and enrolments wait for.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

MAX_THREAD_COUNT = 4  # The event loop's own share of each connection then limits the rate.
STEPS_PER_THREAD = 2  # One runs, and one is queued.


class HandshakePool:
    def __init__(self, core_count: int) -> None:
        thread_count = min(core_count, MAX_THREAD_COUNT)
        self.spare_step_count = STEPS_PER_THREAD * thread_count  # Negative while begun handshakes exceed it.
        self.on_step_end: Callable[[], None] = lambda: None
        self._executor = ThreadPoolExecutor(thread_count, "handshake")

    def start_step(self, step: Callable[[], None]) -> asyncio.Future[None]:
        self.spare_step_count -= 1
        future = asyncio.get_running_loop().run_in_executor(self._executor, step)
        future.add_done_callback(self._end_step)
        return future

    def _end_step(self, _: asyncio.Future[None]) -> None:
        self.spare_step_count += 1
        self.on_step_end()
