"""A running replica, called with a gateway's credentials, and `shardex audit verify` on its evidence."""

import json
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from shardex.audit.evidence import Evidence, encode_evidence_file
from shardex.audit.probe import create_probe_input
from shardex.chain.checks import JudgeJobs, JudgeProbe
from shardex.cluster.client import open_registry
from shardex.errors import NotFoundError, TooLargeError, UnauthorizedError, VerificationError
from shardex.ledger.receipt import Receipt, compute_digest, sign_receipt
from shardex.model.checkpoints.packing import read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.standin import write_standin
from shardex.node.directory import NodeDirectory
from shardex.replica.judging import MAX_EVIDENCE_COUNT
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Identity, Role
from tests.support import run_shardex

BLOCK_INDEX = 1


class Harness:
    def __init__(self, cluster, registry):
        self.registry = registry
        self.member = Identity.generate()
        self.directories = {node.role: NodeDirectory(Path(node.data_dir)) for node in cluster.description.nodes}
        self.manifest = registry.get_model("standin-0")
        self.model_directory = Path(cluster.description.models[0].directory)
        content = self.manifest.content
        self.job = create_probe_input(content, BLOCK_INDEX, seed=1)
        tensors = read_tensors(read_block_file(self.model_directory, content, BLOCK_INDEX))
        (self.right_output,) = Block(content, BLOCK_INDEX, tensors, drift=1e-6).replay([self.job])
        self.wrong_output = self.job.payload

    def create_evidence(self, output, signer=None, **changes):
        job, digests = self.job, (compute_digest(self.job.payload), compute_digest(output))
        fields = (self.manifest.manifest_id, BLOCK_INDEX, self.member.node_id, 16, job.prompt_token_count, job.sampling)
        receipt = replace(Receipt(os.urandom(16), *fields, *digests), **changes)
        return Evidence(sign_receipt(receipt, signer or self.member), job.payload, output)

    async def call_replica(self, request, role=Role.GATEWAY):
        (replica,) = self.registry.list_services(Role.REPLICA)
        endpoint = Endpoint(self.directories[role].load_credentials())
        try:
            return await (await endpoint.connect(replica.address.host, replica.address.port)).call(request, 60)
        finally:
            endpoint.close()

    async def is_convicted(self):
        return await self.registry.convictions.get(self.member.node_id) is not None


@pytest.fixture
async def harness(shared_cluster):
    async with open_registry(shared_cluster.cluster_path) as registry:
        yield Harness(shared_cluster, registry)


async def test_mismatch_is_durable_before_the_reply_and_is_judged_again_offline(harness, shared_cluster, tmp_path):
    (verdict,) = await harness.call_replica(JudgeJobs([harness.create_evidence(harness.right_output)]))
    assert not verdict.is_mismatch
    assert not await harness.is_convicted()

    evidence = [harness.create_evidence(output) for output in (harness.right_output, harness.wrong_output)]
    assert [verdict.is_mismatch for verdict in await harness.call_replica(JudgeJobs(evidence))] == [False, True]
    path = tmp_path / "evidence"
    path.write_bytes(await harness.registry.read_evidence(harness.member.node_id))
    for options in ([], ["--model", harness.model_directory], ["--cluster", shared_cluster.cluster_path]):
        result = json.loads(run_shardex("audit", "verify", path, "--json", *options))
        assert (result["is_mismatch"], result["member_id"]) == (True, harness.member.node_id)


async def test_audit_verify_refuses_evidence_that_would_frame_a_member(harness, tmp_path):
    def verify_evidence(evidence, *options):
        (tmp_path / "evidence").write_bytes(encode_evidence_file(harness.manifest.signed, evidence))
        return run_shardex("audit", "verify", tmp_path / "evidence", *options, expected_status=1)

    honest = harness.create_evidence(harness.right_output)
    write_standin(tmp_path / "other", "tiny", 5)
    assert "does not prove" in verify_evidence(honest)
    assert "does not hold the weights" in verify_evidence(honest, "--model", tmp_path / "other")
    assert "output_digest" in verify_evidence(replace(honest, output=harness.wrong_output))
    assert "not for the file's" in verify_evidence(harness.create_evidence(harness.wrong_output, manifest_id="0" * 64))


async def test_unsigned_mismatch_is_reported_and_convicts_nobody(harness):
    wrong = harness.create_evidence(harness.wrong_output)
    unsigned = replace(wrong, signed_receipt=replace(wrong.signed_receipt, signature=b""))
    (verdict,) = await harness.call_replica(JudgeJobs([unsigned]))
    assert verdict.is_mismatch
    assert not await harness.is_convicted()
    await harness.call_replica(JudgeJobs([wrong]))
    assert await harness.is_convicted()


async def test_witness_receipt_convicts_only_if_a_gateway_signed_it(harness):
    for witness in (Identity.generate(), harness.directories[Role.REPLICA].load_or_create_identity()):
        with pytest.raises(UnauthorizedError, match="not an enrolled gateway"):
            await harness.call_replica(JudgeJobs([harness.create_evidence(harness.wrong_output, witness)]))
    assert not await harness.is_convicted()
    gateway = harness.directories[Role.GATEWAY].load_or_create_identity()
    await harness.call_replica(JudgeJobs([harness.create_evidence(harness.wrong_output, gateway)]))
    assert await harness.is_convicted()


async def test_forged_or_malformed_evidence_convicts_nobody(harness):
    honest, wrong = (harness.create_evidence(output) for output in (harness.right_output, harness.wrong_output))
    for error_type, evidence in [
        (VerificationError, [replace(honest, output=harness.wrong_output)]),
        (VerificationError, [replace(wrong, signed_receipt=replace(wrong.signed_receipt, signature=bytes(64)))]),
        (NotFoundError, [harness.create_evidence(harness.right_output, block_index=-3)]),
        (NotFoundError, [harness.create_evidence(harness.right_output, manifest_id="0" * 64)]),
        (TooLargeError, [wrong] * (MAX_EVIDENCE_COUNT + 1)),
    ]:
        with pytest.raises(error_type):
            await harness.call_replica(JudgeJobs(evidence))
    with pytest.raises(UnauthorizedError):
        await harness.call_replica(JudgeJobs([wrong]), Role.MEMBER)
    assert not await harness.is_convicted()


async def test_probe_is_judged_against_its_seed(harness):
    for seed, is_mismatch in [(1, False), (2, True)]:
        request = JudgeProbe(harness.manifest.manifest_id, BLOCK_INDEX, seed, harness.right_output)
        assert (await harness.call_replica(request, Role.COORDINATOR)).is_mismatch == is_mismatch
