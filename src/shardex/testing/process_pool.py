"""A process pool whose workers end with their parent, however it ends."""

import multiprocessing
import os
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

SPAWN_CONTEXT = multiprocessing.get_context("spawn")


def create_process_pool(process_count: int, initializer: Callable[[], None] | None = None) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(process_count, SPAWN_CONTEXT, _initialize_worker, (initializer,))


def _initialize_worker(initializer: Callable[[], None] | None) -> None:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    if initializer:
        initializer()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)
