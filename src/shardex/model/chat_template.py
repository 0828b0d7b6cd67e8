"""Chat templates. A publisher supplies them, so they run in worker processes with limited memory and CPU time."""

import atexit
import contextlib
import json
import queue
import signal
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from shardex.errors import InvalidInputError, UnavailableError

MAX_TEMPLATE_LENGTH = 1 << 16
MAX_RENDER_CPU_TIME_S = 1.0
_WORKER_COMMAND = (sys.executable, "-P", str(Path(__file__).with_name("template_worker.py")))

# There are as many workers as the most concurrent renderings so far.
_idle_workers: queue.SimpleQueue[subprocess.Popen[bytes]] = queue.SimpleQueue()


def render_template(source: str, variables: Mapping[str, object]) -> str:
    """Render a Hugging Face chat template. It blocks, releases the GIL and is thread-safe."""
    if len(source) > MAX_TEMPLATE_LENGTH:
        raise InvalidInputError(f"the model's chat template exceeds {MAX_TEMPLATE_LENGTH} characters")
    request = json.dumps([source, variables, MAX_RENDER_CPU_TIME_S]).encode()
    worker = _acquire_worker()
    assert worker.stdin and worker.stdout
    with contextlib.suppress(BrokenPipeError):
        worker.stdin.write(request + b"\n")
        worker.stdin.flush()
    reply = worker.stdout.readline()
    if not reply.endswith(b"\n"):
        worker.communicate()
        if worker.returncode == -signal.SIGPROF:
            raise InvalidInputError(f"the model's chat template exceeded {MAX_RENDER_CPU_TIME_S} s of CPU time")
        raise UnavailableError(f"the chat template worker exited with returncode={worker.returncode}")
    _idle_workers.put(worker)
    is_rendered, text = json.loads(reply)
    if not is_rendered:
        raise InvalidInputError(f"the model's chat template failed on messages: {text!r}")
    return str(text)


def _acquire_worker() -> subprocess.Popen[bytes]:
    try:
        while (worker := _idle_workers.get_nowait()).poll() is not None:
            worker.communicate()
    except queue.Empty:
        # Its own session keeps a terminal's SIGINT from it. It exits at the end of stdin.
        return subprocess.Popen(_WORKER_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    return worker


@atexit.register
def _stop_workers() -> None:
    while not _idle_workers.empty():
        with _idle_workers.get() as worker:
            worker.kill()
