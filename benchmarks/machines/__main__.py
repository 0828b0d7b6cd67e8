"""Runs a benchmark co-op on separate machines; see README.md."""

import typer

from benchmarks.machines import bandwidth, check, export, floor, provisioning, report, revocation, supervisor

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, help=__doc__)
app.command("provision")(provisioning.provision_machines)
app.command("serve")(supervisor.serve_machine)
app.command("publish")(provisioning.publish_models)
app.command("kill")(supervisor.kill_nodes)
app.command("slow")(supervisor.slow_machine)
app.command("report")(report.print_report)
app.command("revoke")(revocation.revoke_model)
app.command("export")(export.export_ledger)
app.command("check")(check.check_run)
app.command("floor")(floor.print_floor)
app.command("bandwidth")(bandwidth.print_bandwidth)

if __name__ == "__main__":
    app()
