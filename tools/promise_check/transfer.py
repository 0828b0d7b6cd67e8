"""P1 and P2 while downloads are killed and a peer tampers with chunks."""

import asyncio
import hashlib
import random
import shutil
import time
from pathlib import Path

from promise_check.client import Client, create_body
from promise_check.coop import SHARDEX_COMMAND, Coop, create_load_condition, wait_until
from promise_check.faults import hash_shards
from promise_check.oracle import list_wrong_answers
from promise_check.report import Report

KILL_COUNT = 8
DOWNLOAD_TIMEOUT_S = 40


async def run_interrupted_transfers(report: Report, directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    coop = Coop(directory / "coop", "--standin", "small", "--members", 12, "--behavior", "2:tamper=0.3")
    fetched_directory = directory / "fetched" / "model"
    async with coop, Client(coop) as client:
        async with client.run_background_load(lambda: create_body(generator, "standin-0", 8, 4), 2):
            await _check_killed_fetches(report, coop, generator, fetched_directory)
            await _check_killed_member(report, client, generator, fetched_directory)
        report.check_violations("no request fails", client.list_errors())
        for model_directory in ("", str(fetched_directory)):
            wrong = await list_wrong_answers(coop, client.exchanges, model_directory)
            report.check_violations(f"answers match the {'fetched' if model_directory else 'original'} model", wrong)
        report.check_violations("no node logs an unhandled exception", coop.list_tracebacks())


def _hash_files(directory: Path) -> dict[str, str]:
    return {path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in directory.iterdir()}


async def _wait_for_write(directory: Path, pattern: str) -> None:
    started_at_s = time.time()

    def has_write() -> bool:
        try:
            return any(path.stat().st_mtime > started_at_s for path in directory.glob(pattern))
        except FileNotFoundError:
            return False

    while not has_write():
        if time.time() > started_at_s + DOWNLOAD_TIMEOUT_S:
            raise TimeoutError(f"no written file matches pattern={pattern} in directory={directory}")
        await asyncio.sleep(0.005)


async def _check_killed_fetches(report: Report, coop: Coop, generator: random.Random, output_directory: Path) -> None:
    arguments = ("fetch", "standin-0", "--output-dir", output_directory)
    outputs = []
    for _ in range(KILL_COUNT):
        null = asyncio.subprocess.DEVNULL
        process = await asyncio.create_subprocess_exec(
            *SHARDEX_COMMAND, *arguments, "--cluster", coop.cluster_path, stdout=null, stderr=null
        )
        await _wait_for_write(output_directory.parent, "**/*.safetensors")
        await asyncio.sleep(generator.uniform(0, 0.4))
        if process.returncode is None:
            process.kill()
        await process.wait()
        if output_directory.exists():
            outputs.append(_hash_files(output_directory))
            shutil.rmtree(output_directory)
    status, _, errors = await coop.run_command(*arguments)
    report.check_condition(f"`fetch` succeeds after {KILL_COUNT - len(outputs)} interruptions", status == 0, errors)
    expected = _hash_files(output_directory)
    report.check_violations(
        "P1: a killed `fetch` leaves no partial output", [each for each in outputs if each != expected]
    )
    report.check_violations(
        "`fetch` needs only the model's size in free space",
        [path.name for path in output_directory.parent.iterdir() if path != output_directory],
    )


async def _check_killed_member(
    report: Report, client: Client, generator: random.Random, fetched_directory: Path
) -> None:
    coop = client.coop
    # Each block of this model is one file of one shard.
    block_digests = [digest for name, digest in sorted(_hash_files(fetched_directory).items()) if "-of-" in name]
    published_digests = hash_shards(coop.list_nodes("replica"))
    node = next(node for node in coop.list_nodes("member") if not node["behavior"])
    data_directory = Path(node["data_dir"])

    async def has_assigned_shard() -> bool:
        block_index = (await client.get_members())[node["id"]]["block_index"]
        return block_index is not None and block_digests[block_index] in hash_shards([node])

    invalid_digests: list[str] = []
    partial_count = 0
    await coop.kill_node(node)
    with (data_directory / "config.toml").open("a") as config:
        config.write('max_download_bytes_per_s = "2MiB"\n')  # The download then outlasts the delay of a kill.
    for _ in range(KILL_COUNT):
        for path in (data_directory / "cache").iterdir():  # Staged chunks stay, so each download resumes.
            path.unlink()
        await coop.restart_node(node)
        await _wait_for_write(data_directory, "staging/*")
        await asyncio.sleep(generator.uniform(0, 0.8))
        await coop.kill_node(node)
        invalid_digests += hash_shards([node]) - published_digests
        partial_count += not hash_shards([node])
    report.check_violations("P2: a killed download leaves only published shards", invalid_digests)
    report.check_condition(f"{partial_count} kills interrupt a download", partial_count >= KILL_COUNT // 2)
    has_loaded = create_load_condition(node)
    await coop.restart_node(node)

    async def is_complete() -> bool:
        return await has_loaded() and await has_assigned_shard()

    report.check_condition("the download resumes and completes", await wait_until(is_complete, DOWNLOAD_TIMEOUT_S))
    report.check_violations(
        "P1: caches hold only published shards", list(hash_shards(coop.list_nodes("member")) - published_digests)
    )
