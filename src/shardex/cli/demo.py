"""`shardex demo`: the whole life cycle on a temporary local co-op."""

import asyncio
import logging
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

from rich import progress
from rich.console import Console
from rich.table import Table

from shardex.cli.chat import remove_control_characters
from shardex.cli.options import run_async
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.client import open_client_node
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.errors import UnavailableError, VerificationError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.node.runtime import Node
from shardex.trust.revocation import Revocation, RevocationKind

STEP_TIMEOUT_S = 120.0
CONCURRENT_REQUEST_COUNT = 16
_POLL_INTERVAL_S = 0.1

_console = Console(highlight=False, soft_wrap=True)


def run_demo() -> None:
    """Start a temporary co-op and show a tamperer banned, a cheater convicted and a model revoked."""
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))  # Stops the nodes, as Ctrl-C does.
    logging.getLogger("shardex.swarm").setLevel(logging.ERROR)  # The demo reports the ban itself.
    started_at_s = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="shardex-demo-") as directory:
        run_async(_run_steps(Path(directory)))
    _console.print(f"\nFinished in {time.monotonic() - started_at_s:.0f} s. For a co-op that keeps running:")
    _console.print("  shardex up --data-dir coop --model HuggingFaceTB/SmolLM2-135M-Instruct")


async def _run_steps(directory: Path) -> None:
    _print_heading("1. Start a co-op: a gateway, a coordinator, a replica and 8 members, each a process")
    options = LocalClusterOptions(directory, member_count=8, behaviors=((1, "skip=0.05"),))
    async with (
        start_local_cluster(options) as cluster,
        ApiClient(cluster.description.api_urls, cluster.description.api_key) as client,
    ):
        demo = _Demo(cluster, client)
        demo.show_model()
        steps = {
            "2. Fetch the shards from peers, one of which tampers with them": demo.fetch_shards,
            "3. Stream an answer through a chain of members": demo.stream_answer,
            "4. Send requests until a spot check catches the cheater": demo.convict_cheater,
            "5. Read the ledger": demo.show_credit,
            "6. Revoke the model": demo.revoke_model,
        }
        for heading, run_step in steps.items():
            _print_heading(heading)
            try:
                await asyncio.wait_for(run_step(), STEP_TIMEOUT_S)
            except TimeoutError:
                raise UnavailableError(f"step {heading!r} exceeded {STEP_TIMEOUT_S:g} s") from None


def _print_heading(text: str) -> None:
    _console.print(f"\n[bold]{text}")


class _Demo:
    def __init__(self, cluster: LocalCluster, client: ApiClient) -> None:
        self._cluster = cluster
        self._client = client
        self._model = cluster.description.models[0]
        self._cheater_id = next(node.id for node in cluster.description.nodes if node.behavior)
        self._request_count = 0

    def show_model(self) -> None:
        _console.print(f"Published {self._model.name} as signed manifest {self._model.manifest_id[:12]}.")
        _console.print("Each member fetched one of its 4 blocks and passed an admission probe.")
        _console.print(f"Member {self._cheater_id[:8]} skips 5% of its jobs. No other node knows that.")

    async def fetch_shards(self) -> None:
        tamperer = await self._cluster.add_member("tamper=1")
        await self._cluster.wait_until_ready()
        _console.print(f"Member {tamperer.id[:8]} joined. It alters every chunk that it serves.")
        with _create_progress_bars() as bars:
            # A download need not select the tamperer as a source, so new downloaders run until one does.
            while tamperer.id not in await self._download_blocks(bars):
                for task_id in bars.task_ids:
                    bars.remove_task(task_id)
        _console.print(f"[red]Banned {tamperer.id[:8]}[/]: its chunk did not hash to the manifest.")
        _console.print("The chunk was discarded unwritten and fetched from another peer.")
        await self._wait_for_conviction(tamperer.id)
        _console.print(
            f"[red]Convicted {tamperer.id[:8]}[/]: the replica fetched from it too, and got a tampered chunk."
        )

    async def stream_answer(self) -> None:
        question = "Who computes this answer?"
        _console.print(f"> {question}  [dim](the model has random weights, so it replies in syllables)")
        body = {"messages": [{"role": "user", "content": question}], "max_tokens": 24, "temperature": 0}
        async for event in self._client.stream_events("/v1/chat/completions", {"model": self._model.name, **body}):
            _console.out(remove_control_characters(event["choices"][0]["delta"]["content"]), style="cyan", end="")
        jobs = event["shardex"]["jobs"]
        _console.print(f"\nChain: {' -> '.join(job['member_id'][:8] for job in jobs)}")
        _console.print(f"{len(jobs)} signed receipts, worth {sum(job['credit'] for job in jobs)} credit, are durable.")

    async def convict_cheater(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            senders = [task_group.create_task(self._send_requests()) for _ in range(CONCURRENT_REQUEST_COUNT)]
            with _console.status("Sending requests"):
                reason = await self._wait_for_conviction(self._cheater_id)
            for sender in senders:
                sender.cancel()
        audits = await self._client.get_json("/v1/audits")
        _console.print(
            f"{self._request_count:,} requests made {audits['job_count']:,} jobs;"
            f" the replica recomputed {audits['replica_check_count']:,} of them, drawn at random."
        )
        _console.print(f"[red]Convicted {self._cheater_id[:8]}[/]: {reason}")

    async def show_credit(self) -> None:
        while not (members := await self._fetch_members())[self._cheater_id]["voided_credit"]:
            await asyncio.sleep(_POLL_INTERVAL_S)
        table = Table("Member", "Behavior", "State", "Jobs", "Earned", "Voided", box=None, pad_edge=False)
        for node in self._cluster.description.nodes:
            if member := members.get(node.id):
                if member["state"] == "convicted" and not node.behavior:
                    raise VerificationError(f"honest member_id={node.id} was convicted")
                credit = member["pending_credit"] + member["settled_credit"]
                counts = (f"{count:,}" for count in (member["job_count"], credit, member["voided_credit"]))
                style = "red" if node.behavior else "green"
                table.add_row(node.id[:8], node.behavior or "honest", member["state"], *counts, style=style)
        _console.print(table)
        _console.print(
            "Honest members are paid despite rounding drift; their credit is pending until later checks pass.\n"
            "The cheater's credit went back to the requester."
        )

    async def revoke_model(self) -> None:
        await self._cluster.registry.revoke(Revocation(RevocationKind.MANIFEST, self._model.manifest_id))
        revoked_at_s = time.monotonic()
        try:
            await self._send_requests()
        except ApiError as error:
            if error.status != 410:
                raise
            _console.print(f"{time.monotonic() - revoked_at_s:.2f} s later, a request is refused: {error}")

    async def _download_blocks(self, bars: progress.Progress) -> set[str]:
        """Fetch every block as a new node. Return the IDs of the sources that it banned."""
        async with open_client_node(self._cluster.cluster_path) as node:
            manifest = await node.get_manifest(self._model.manifest_id)
            await asyncio.gather(*(_fetch_file(node, manifest, block.file, bars) for block in manifest.content.blocks))
            return set(node.swarm.banned_ids)

    async def _send_requests(self) -> None:
        """Send requests until one fails for a reason other than a temporary refusal."""
        while True:
            body = {"model": self._model.name, "prompt": f"request {self._request_count}", "max_tokens": 2}
            try:
                await self._client.post_json("/v1/completions", body)
                self._request_count += 1
            except ApiError as error:
                if error.status not in (429, 503):
                    raise
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def _fetch_members(self) -> dict[str, Any]:
        return {member["id"]: member for member in (await self._client.get_json("/v1/members"))["data"]}

    async def _wait_for_conviction(self, member_id: str) -> str:
        """Return the reason."""
        while (conviction := await self._cluster.registry.convictions.get(member_id)) is None:
            await asyncio.sleep(_POLL_INTERVAL_S)
        return conviction.reason


def _create_progress_bars() -> progress.Progress:
    return progress.Progress(
        progress.TextColumn("{task.description}"),
        progress.BarColumn(20),
        progress.DownloadColumn(binary_units=True),
        progress.TextColumn("verified"),
        console=_console,
    )


async def _fetch_file(node: Node, manifest: VerifiedManifest, file: FileEntry, bars: progress.Progress) -> None:
    task_id = bars.add_task(file.path, total=file.size_bytes)
    await node.swarm.fetch(manifest, [file], lambda state: bars.update(task_id, completed=state.verified_bytes))
