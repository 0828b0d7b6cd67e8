"""`shardex audit verify`."""

import functools
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from shardex.audit.evidence import decode_evidence_file, verify_evidence
from shardex.audit.judge import judge_jobs
from shardex.audit.routing_digests import judge_any_format
from shardex.audit.verdict import Verdict
from shardex.cli.options import JsonOption, print_json, run_async
from shardex.cluster.client import open_client_node
from shardex.errors import NotFoundError, VerificationError
from shardex.ledger.receipt import SignedReceipt
from shardex.manifest.schema import Manifest, VerifiedManifest
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.checkpoints.packing import read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.standin import find_standin, write_standin
from shardex.node.loading import get_block_file, load_block
from shardex.node.resources import measure_core_count
from shardex.trust.manifest_signing import verify_manifest

app = typer.Typer(help="Check the audits.", no_args_is_help=True)


@app.command("verify")
def run_verify(
    evidence_path: Annotated[Path, typer.Argument(metavar="FILE", help="A conviction's evidence file.")],
    model: Annotated[
        str | None, typer.Option(metavar="HUB_NAME_OR_PATH", help="Where to read the block's weights.")
    ] = None,
    cluster_path: Annotated[
        Path | None, typer.Option("--cluster", metavar="FILE", help="Download the block from this co-op instead.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Judge a conviction's evidence again. Exits 0 only if it proves that the output is wrong.

    Without --model or --cluster, the weights are looked up on this machine by the model's name.
    """
    if model and cluster_path:
        raise typer.BadParameter("--model and --cluster exclude each other")
    file = decode_evidence_file(evidence_path.read_bytes())
    manifest, evidence = verify_manifest(file.signed_manifest), file.evidence
    verify_evidence(evidence)
    receipt = evidence.signed_receipt.receipt
    if receipt.manifest_id != manifest.manifest_id:
        raise VerificationError(f"the receipt is not for the file's manifest_id={manifest.manifest_id}")
    get_block_file(manifest, receipt.block_index)
    if cluster_path:
        block = run_async(_download_block(cluster_path, manifest, receipt.block_index))
    elif model:
        block = _read_block(resolve_model_directory(model), manifest.content, receipt.block_index)
    else:
        block = _find_local_block(manifest.content, receipt.block_index)
    is_version_1, claim = file.format_version == 1, (evidence.create_job_input(), evidence.output)
    judge_claims = functools.partial(judge_jobs, has_exact_tokens=bool(receipt.salt), allows_alignment=not is_version_1)
    verdict = judge_any_format(block, receipt, claim, judge_claims, is_conviction_final=is_version_1)
    _print_result(manifest, evidence.signed_receipt, verdict, is_json)
    if not verdict.is_mismatch:
        raise VerificationError(f"{evidence_path} does not prove a wrong output: score={verdict.score:.3g}")


async def _download_block(cluster_path: Path, manifest: VerifiedManifest, block_index: int) -> Block:
    async with open_client_node(cluster_path) as node:
        return await load_block(node, await node.get_manifest(manifest.manifest_id), block_index)


def _read_block(directory: Path, manifest: Manifest, block_index: int) -> Block:
    tensors = read_tensors(read_block_file(directory, manifest, block_index))
    return Block(manifest, block_index, tensors, thread_count=measure_core_count())


def _find_local_block(manifest: Manifest, block_index: int) -> Block:
    if standin := find_standin(manifest):
        with tempfile.TemporaryDirectory() as directory:
            write_standin(Path(directory), *standin)
            return _read_block(Path(directory), manifest, block_index)
    try:
        return _read_block(resolve_model_directory(manifest.name, is_offline=True), manifest, block_index)
    except NotFoundError:
        raise NotFoundError(f"model {manifest.name!r} is not on this machine; pass --model or --cluster") from None


def _print_result(manifest: VerifiedManifest, signed: SignedReceipt, verdict: Verdict, is_json: bool) -> None:
    result = {
        "is_mismatch": verdict.is_mismatch,
        "reason": verdict.reason,
        "member_id": signed.receipt.member_id,
        "witness_id": signed.witness_id,
        "model": manifest.content.name,
        "manifest_id": manifest.manifest_id,
        "signer_id": manifest.content.signer_id,
        "block_index": signed.receipt.block_index,
    }
    if is_json:
        print_json(result)
        return
    for key, value in result.items():
        print(f"{key:<12} {value!r}" if isinstance(value, str) and not value.isprintable() else f"{key:<12} {value}")
    if signed.witness_id:
        print("The witness signed in place of the member, so this evidence holds only if you trust that gateway.")
