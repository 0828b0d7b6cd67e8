"""Runs an asynchronous test on a clock that jumps to the next timer."""

import asyncio
import functools
import time
from unittest import mock

from tests.accounting.simulation import VirtualLoop


def run_in_virtual_time(test_function):
    @functools.wraps(test_function)
    def run_test(**arguments):
        with (
            asyncio.Runner(loop_factory=VirtualLoop) as runner,
            mock.patch.object(time, "clock_gettime", lambda _: runner.get_loop().time()),
        ):
            runner.run(asyncio.wait_for(test_function(**arguments), 10_000))

    return run_test
