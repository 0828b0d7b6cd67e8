"""`shardex cache`."""

import typer

from shardex.cache.verification import verify_cache
from shardex.cli.options import DataDirectoryOption, JsonOption, print_json
from shardex.errors import VerificationError

app = typer.Typer(no_args_is_help=True, help="Inspect a node's shard cache.")


@app.command("verify")
def verify_shards(data_directory: DataDirectoryOption, is_json: JsonOption = False) -> None:
    """Hash every cached shard. Exit with status 0 only if all verify. The node may be running."""
    report = verify_cache(data_directory)
    if is_json:
        print_json(report)
    else:
        print(f"Verified {report.verified_count} shards, {report.verified_bytes} bytes")
    if report.failures:
        causes = "".join(f"\n  {path}: {cause}" for path, cause in report.failures.items())
        raise VerificationError(f"{len(report.failures)} cached shards failed verification:{causes}")
