import io

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.errors import NotFoundError, VerificationError
from shardex.ledger.batch import Batch
from shardex.ledger.encoding import decode_value, encode_value
from shardex.ledger.packing import StoredBatch, encode_batch
from shardex.ledger.records import RequestRecord
from shardex.ledger.request_id import create_request_id, parse_request_id
from shardex.ledger.segment import RequestQuery, build_segment, search_segment, verify_segment
from tests.ledger.builders import create_job

WRITER_ID = "0123456789abcdef"
RECORDS = [
    RequestRecord(create_request_id(WRITER_ID, index, 1000.0 + index), "account", 0.0, [create_job(f"m{index % 2}")])
    for index in range(6)
]
NAME, SPAN, CONTENT = build_segment(
    [
        StoredBatch(10 + index, WRITER_ID, index + 1, encode_batch(Batch(requests=[RECORDS[index]])))
        for index in range(6)
    ]
)


def search_records(query):
    return [logged.record for logged in search_segment(NAME, io.BytesIO(CONTENT), query)]


def test_search_by_request_id():
    for record in RECORDS:
        assert RequestQuery(record.request_id).overlaps_span(SPAN)
        assert search_records(RequestQuery(record.request_id)) == [record]
    assert search_records(RequestQuery(create_request_id(WRITER_ID, 0, 1000.0))) == []


def test_search_by_member_within_inclusive_revisions():
    assert search_records(RequestQuery(member_id="m1")) == RECORDS[1::2]
    assert search_records(RequestQuery("", "m0", 12, 14)) == [RECORDS[2], RECORDS[4]]


@settings(derandomize=True, deadline=None)
@given(st.integers(0, len(CONTENT) - 1), st.integers(1, 255))
def test_flipped_or_truncated_segment_is_refused(offset, mask):
    for content in (CONTENT[:offset] + bytes([CONTENT[offset] ^ mask]) + CONTENT[offset + 1 :], CONTENT[:offset]):
        with pytest.raises(VerificationError):
            verify_segment(NAME, content)


def test_unknown_format_version_is_refused():
    with pytest.raises(VerificationError, match="version=0x06"):
        decode_value(b"\x06" + encode_value(Batch())[1:], Batch)


def test_request_id_may_have_a_prefix():
    request_id = create_request_id(WRITER_ID, 7, 1.5)
    assert parse_request_id(f"chatcmpl-{request_id}") == (request_id, WRITER_ID, 7, 1500)


@pytest.mark.parametrize("request_id", ["", "cmpl-1", "../" * 18, "0" * 54 + "\n", "f" * 10_000])
def test_malformed_request_id_is_not_found(request_id):
    with pytest.raises(NotFoundError):
        parse_request_id(request_id)
