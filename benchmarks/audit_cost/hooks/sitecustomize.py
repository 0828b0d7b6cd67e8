"""Patches the gateways that have this directory on PYTHONPATH, so that the product needs no switch for audits.

A gateway draws no check while the file `undrawn` exists in its co-op's directory. AUDIT_COST_DELAY_S postpones
everything that the auditor sees by that time: the checks, and the jobs that count toward the lag bound.
"""

import asyncio
import os
import sys
from pathlib import Path


def make_draws_optional(flag_path):
    from shardex.audit import draw

    select_check = draw.select_check
    draw.select_check = lambda *values: draw.Disposition.UNDRAWN if flag_path.exists() else select_check(*values)


def postpone_method(owner, name, delay_s):
    method = getattr(owner, name)

    def call_later(*values):
        asyncio.get_running_loop().call_later(delay_s, method, *values)
        return []

    setattr(owner, name, call_later)


def patch_gateway(data_directory, delay_s):
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The node would set it only after these imports.
    make_draws_optional(data_directory.parents[1] / "undrawn")
    if delay_s:
        from shardex.audit.lag import LagWindow
        from shardex.gateway.scheduler.auditing.auditor import Auditor

        for owner, name in ((LagWindow, "start_job"), (LagWindow, "end_job"), (Auditor, "start_checks")):
            postpone_method(owner, name, delay_s)


for argument in sys.orig_argv:
    if "/nodes/gateway-" in argument:
        patch_gateway(Path(argument), float(os.environ["AUDIT_COST_DELAY_S"]))
