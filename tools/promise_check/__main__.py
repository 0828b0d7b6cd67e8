"""Runs the scenarios, and exits with status 1 if a check fails."""

import argparse
import asyncio
import functools
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from promise_check.attacks import ATTACK_NAMES, run_attack, run_full_verification
from promise_check.audits import run_disputes, run_lost_gateway, run_many_models, run_sleepers, run_withheld_answers
from promise_check.compound import run_compound_faults
from promise_check.continuations import run_continuations
from promise_check.control_plane import run_service_revocation, run_settler_faults, run_store_leader_loss
from promise_check.delivery import run_slow_clients
from promise_check.faults import run_faults
from promise_check.interface import run_bursts, run_interface, run_long_prompts, run_malformed_http
from promise_check.leases import run_signed_leases
from promise_check.network import enter_namespace
from promise_check.report import Report
from promise_check.resumptions import run_resumptions
from promise_check.sites import run_sites
from promise_check.spares import run_spare_replicas
from promise_check.takeovers import run_takeovers
from promise_check.transfer import run_interrupted_transfers

SCENARIOS = {
    "faults": functools.partial(run_faults, replica_budget=0.08),
    "screened-faults": functools.partial(run_faults, replica_budget=0.005),
    "interface": run_interface,
    "full-verification": run_full_verification,
    **{name: functools.partial(run_attack, name=name) for name in ATTACK_NAMES},
    "many-models": run_many_models,
    "settler": run_settler_faults,
    "store-leader": run_store_leader_loss,
    "revoked-gateway": functools.partial(run_service_revocation, role="gateway"),
    "revoked-replica": functools.partial(
        run_service_revocation, role="replica", options=("--behavior", "1:sleeper=0.5,300")
    ),
    "lost-gateway": run_lost_gateway,
    "disputes": run_disputes,
    "withheld-answers": run_withheld_answers,
    "long-prompts": run_long_prompts,
    "transfers": run_interrupted_transfers,
    "revoked-relaying-gateway": functools.partial(
        run_service_revocation, role="gateway", options=("--set", "relay_all_edges=true")
    ),
    "malformed-http": run_malformed_http,
    "sleepers": run_sleepers,
    "slow-clients": run_slow_clients,
    "takeovers": run_takeovers,
    "compound-faults": run_compound_faults,
    "continuations": run_continuations,
    "spare-replicas": run_spare_replicas,
    "sites": run_sites,
    "signed-leases": run_signed_leases,
    "resumptions": functools.partial(run_resumptions, has_cheaters=False),
    "resumptions-with-cheaters": functools.partial(run_resumptions, has_cheaters=True),
    "bursts": run_bursts,
}
NETWORK_SCENARIO_NAMES = {"sites", "signed-leases"}
CONCURRENT_SCENARIO_COUNT = 3


async def run_scenarios(names: list[str], output_directory: Path, seed: int) -> list[Report]:
    slots = asyncio.Semaphore(CONCURRENT_SCENARIO_COUNT)

    async def run_scenario(index: int, name: str) -> Report:
        report, directory = Report(name), output_directory / name
        directory.mkdir()
        async with slots:
            try:
                await SCENARIOS[name](report, directory, seed + index)
            except Exception:
                report.check_condition("the scenario runs to its end", False, traceback.format_exc()[-900:])
        return report

    return await asyncio.gather(*(run_scenario(list(SCENARIOS).index(name), name) for name in names))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m promise_check", description=__doc__)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="Repeatable. Default: all.")
    parser.add_argument("--seed", type=int, default=0, help="Selects the requests and the order of the faults.")
    arguments = parser.parse_args()
    names = arguments.scenario or list(SCENARIOS)
    if NETWORK_SCENARIO_NAMES.intersection(names):
        enter_namespace()
    output_directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
    reports = asyncio.run(run_scenarios(names, output_directory, arguments.seed))
    for report in reports:
        report.print_line(f"{report.check_count} checks, {report.failure_count} failed")
    if any(report.failure_count for report in reports):
        print(f"Logs and histories: {output_directory}")
        return 1
    shutil.rmtree(output_directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
