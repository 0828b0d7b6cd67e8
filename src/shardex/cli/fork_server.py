"""Forks members for a launcher, after importing their modules once.

Each input line is a JSON array of the arguments of `node_main`; each output line is the new process's ID.
See journal/launching-members.md for the CPU time and memory that this saves.
"""

import gc
import importlib
import json
import os
import signal
import sys
from pathlib import Path

from shardex.cli import node_main
from shardex.node.directory import NodeDirectory


def fork_members() -> list[str] | None:
    """Return its arguments in each child process, and None in this one once the input has ended."""
    node_main.set_thread_count(1)
    importlib.import_module("shardex.member.service")
    importlib.import_module("shardex.model.kernels.interpreter")
    gc.collect()
    gc.freeze()  # Otherwise each child's first collection would copy the shared pages.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel then reaps the children.
    for line in sys.stdin:
        arguments: list[str] = json.loads(line)
        if pid := os.fork():
            print(pid, flush=True)
            continue
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        os.setpgid(0, 0)
        with open(os.devnull) as null, NodeDirectory(Path(arguments[0])).log_path.open("a") as log:
            for source, target in ((null, sys.stdin), (log, sys.stdout), (log, sys.stderr)):
                os.dup2(source.fileno(), target.fileno())
        return arguments
    return None


if __name__ == "__main__" and (member_arguments := fork_members()):
    node_main.main(member_arguments)
    os._exit(0)  # Finalizing the interpreter would copy its shared pages, in all members at once.
