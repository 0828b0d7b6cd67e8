"""Lets a command finish its work although its own process is stopped, as by Ctrl-Z."""

import os
import signal
import sys
import threading
import time


def continue_in_own_session() -> None:
    """Return in a child process, which no signal to the command or its process group reaches.

    The caller's process only waits, and exits with the child's status. If it ends first, the child is interrupted.
    Call this before any thread or connection exists.
    """
    read_descriptor, write_descriptor = os.pipe()
    if child_pid := os.fork():
        try:
            _, status = os.waitpid(child_pid, 0)
        except KeyboardInterrupt:
            os.close(write_descriptor)
            _, status = os.waitpid(child_pid, 0)
        exit_code = os.waitstatus_to_exitcode(status)
        sys.exit(exit_code if exit_code >= 0 else 128 - exit_code)
    os.setsid()
    os.close(write_descriptor)
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores that signal.
    threading.Thread(target=_interrupt_at_end_of_input, args=(read_descriptor,), daemon=True).start()


def _interrupt_at_end_of_input(descriptor: int) -> None:
    os.read(descriptor, 1)
    while True:  # The event loop takes a first signal as a cancellation, which blocking work does not notice.
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)
        time.sleep(1.0)
