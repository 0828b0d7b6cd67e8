"""The stored form of a batch."""

import contextlib
import math
import os

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from shardex.chain.ticket import Ticket
from shardex.errors import ShardexError
from shardex.ledger.batch import Batch, CheckCounts, ClosedCheck, OpenCheck
from shardex.ledger.packing import StoredBatch, encode_batch
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, RequestRecord, Resolution
from shardex.ledger.request_id import create_request_id
from shardex.model.job import Sampling

# Few values, so that consecutive jobs often differ in only one field.
SCALARS = {
    int: st.sampled_from([0, 1, 2**63 - 1]),
    float: st.sampled_from([0.0, 1.5, math.inf]),
    bytes: st.sampled_from([b"", b"a"]),
    str: st.sampled_from(["", "ab" * 32, "AB", "a b", "ab cd", "abc", "treasury"]),
    bool: st.booleans(),
}


def create_strategy(value_type):
    """Fill every field, so that a field which the packing lacks fails the round trip."""
    if value_type in SCALARS:
        return SCALARS[value_type]
    origin, arguments = getattr(value_type, "__origin__", None), getattr(value_type, "__args__", ())
    if origin is list:
        return st.lists(create_strategy(arguments[0]), max_size=2)
    if origin is dict:
        return st.dictionaries(*map(create_strategy, arguments), max_size=2)
    if origin is tuple:
        return st.tuples(*map(create_strategy, arguments))
    if arguments:
        return st.none() | create_strategy(arguments[0])
    if issubclass(value_type, msgspec.Struct):
        return st.builds(value_type, *(create_strategy(field.type) for field in msgspec.structs.fields(value_type)))
    return st.sampled_from(value_type)


def decode_batch(encoded):
    return StoredBatch(1, "", 1, encoded).decode_batch()


def create_record(is_running=False, dispositions=(Disposition.UNDRAWN,) * 6, **ticket_fields):
    member_ids, digests = [os.urandom(32).hex() for _ in range(6)], [os.urandom(32) for _ in range(7)]
    ticket = Ticket(
        os.urandom(16), "ab" * 32, 1155, 2000, Sampling(0.7, 1.0, 2**60), member_ids, [], [], **ticket_fields
    )
    receipts = [ticket.create_receipt(index, 1366, *digests[index : index + 2]) for index in range(6)]
    jobs = [
        JobRecord(SignedReceipt(receipt, b""), 1366, disposition, is_running=is_running)
        for receipt, disposition in zip(receipts, dispositions, strict=True)
    ]
    return RequestRecord(create_request_id("0" * 16, 1, 1.0), "alice", 1.0, jobs, is_interim=is_running)


def remove_digests(job):
    receipt = replace(job.signed_receipt.receipt, input_digest=b"", output_digest=b"", sampling=Sampling())
    return replace(job, signed_receipt=replace(job.signed_receipt, receipt=receipt))


@settings(derandomize=True, deadline=None, max_examples=150)
@given(create_strategy(Batch))
def test_any_batch_is_restored_except_for_the_digests_of_undrawn_running_attempts(batch):
    actual = decode_batch(encode_batch(batch))
    for request in batch.requests:
        if not any(job.disposition for job in request.jobs if job.is_running):
            request.jobs = [remove_digests(job) if job.is_running else job for job in request.jobs]
    assert actual == batch


@pytest.mark.parametrize("value_type", [JobRecord, SignedReceipt, Receipt])
def test_job_that_differs_from_its_attempt_in_one_field_is_restored(value_type):
    other_values = {"sampling": Sampling(), "disposition": Disposition.SCREEN, "prior_credit": 3, "witness_id": "w"}
    for name in set(value_type.__struct_fields__) - {"signed_receipt", "receipt"}:
        record = create_record(dispositions=[Disposition.REPLICA] * 6)
        job = record.jobs[3]
        part = {JobRecord: job, SignedReceipt: job.signed_receipt, Receipt: job.signed_receipt.receipt}[value_type]
        value = other_values.get(name) or {bool: True, int: 9, str: "other", bytes: b"other"}[type(getattr(part, name))]
        msgspec.structs.force_setattr(part, name, value)
        assert decode_batch(encode_batch(Batch(requests=[record]))).requests == [record], name


def test_attempt_names_its_ticket_once_and_an_undrawn_interim_record_has_no_digest():
    final, interim = create_record(), create_record(is_running=True)
    encoded, receipt = encode_batch(Batch(requests=[final])), final.jobs[2].signed_receipt.receipt
    for field in (
        receipt.ticket_id,
        receipt.input_digest,
        *map(bytes.fromhex, (receipt.member_id, receipt.manifest_id)),
    ):
        assert encoded.count(field) == 1
    assert len(encoded) < 650 and len(encode_batch(Batch(requests=[interim]))) < 400


def test_running_attempt_with_a_draw_keeps_the_route_that_its_adopter_checks():
    dispositions = [Disposition.UNDRAWN] * 5 + [Disposition.SCREEN]
    record = create_record(True, dispositions, prefix_ticket_id=b"previous", prefix_digests=(bytes(32),) * 7)
    route = [job.signed_receipt.receipt for job in record.jobs]
    closed = ClosedCheck(Resolution(b"ticket", 1, "member", 0), 5)
    batch = Batch(None, {}, [record], {}, [closed], CheckCounts(), [OpenCheck(record.jobs[5], 1.0, 2, route)])
    assert decode_batch(encode_batch(batch)) == batch


ENCODED = encode_batch(Batch(requests=[create_record(), create_record(is_running=True)]))


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.integers(0, len(ENCODED) - 1), st.integers(0, 255))
def test_damaged_batch_raises_no_unexpected_error(offset, value):
    with contextlib.suppress(ShardexError):
        decode_batch(ENCODED[:offset] + bytes([value]) + ENCODED[offset + 1 :])
