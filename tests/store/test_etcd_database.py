"""A file of etcd 3.4.23. One transaction put 80 balances; the next deleted the first and emptied the second."""

import lzma
import os
import random
from pathlib import Path

import pytest

from shardex.errors import VerificationError
from shardex.store.bolt import BoltFile, BoltRecord
from shardex.store.checksums import remove_checksum
from shardex.store.etcd_database import EtcdDatabase

CONTENT = lzma.decompress(Path(__file__).with_name("etcd-3.4-database.xz").read_bytes())
BALANCES = {b"balance/%03d" % index: b"credit=1000000" for index in range(80)}
LAST_LEAF_OFFSET = 3 * 4096
TOMBSTONE_OFFSET = CONTENT.index(b"t\n\x0bbalance/000", LAST_LEAF_OFFSET)  # Of the last byte of its record's key.


def read_balances(database):
    return {pair.key: remove_checksum(pair.value) for pair in database.iterate_pairs(b"balance/")}


def test_state_is_read_at_each_revision(tmp_path):
    (tmp_path / "db").write_bytes(CONTENT)
    with open(tmp_path / "db", "rb") as file:
        latest = EtcdDatabase(file)
        earlier = EtcdDatabase(file, latest.revision - 1)
        assert read_balances(earlier) == BALANCES
        assert read_balances(latest) == dict(list(BALANCES.items())[1:]) | {b"balance/001": b""}
    assert earlier.store_id == latest.store_id != "" and earlier.digest != latest.digest


def test_flipped_bit_is_an_error_or_changes_nothing(tmp_path):
    (tmp_path / "db").write_bytes(CONTENT)
    generator, error_count = random.Random(0), 0
    header_offsets = [page + offset for page in range(0, len(CONTENT), 4096) for offset in range(32)]
    with open(tmp_path / "db", "r+b") as file:
        expected_digest = EtcdDatabase(file).digest
        for offset in header_offsets + generator.sample([index for index, byte in enumerate(CONTENT) if byte], 800):
            os.pwrite(file.fileno(), bytes([CONTENT[offset] ^ 1 << generator.randrange(8)]), offset)
            try:
                assert EtcdDatabase(file).digest == expected_digest, f"offset={offset}"
            except VerificationError:
                error_count += 1
            os.pwrite(file.fileno(), CONTENT[offset : offset + 1], offset)
    assert error_count > 500


@pytest.mark.parametrize(
    ("offset", "mask", "reason"),
    [
        pytest.param(64, 1, "meta page", id="transaction-id"),
        pytest.param(LAST_LEAF_OFFSET, 1, "invalid header", id="page-id"),
        pytest.param(LAST_LEAF_OFFSET + 20, 1, "key_offset", id="key-offset"),
        pytest.param(CONTENT.index(b"\x8a\x02W\xe7", LAST_LEAF_OFFSET) + 8, 1, "does not end", id="trailing-data"),
        pytest.param(TOMBSTONE_OFFSET - 10, 4, "out of order", id="tombstone-revision"),
        pytest.param(TOMBSTONE_OFFSET + 3, 1, "deletes the absent key", id="tombstone-key"),
    ],
)
def test_damage_that_no_value_checksum_covers_is_an_error(tmp_path, offset, mask, reason):
    content = bytearray(CONTENT)
    content[offset] ^= mask
    (tmp_path / "db").write_bytes(content)
    with open(tmp_path / "db", "rb") as file, pytest.raises(VerificationError, match=reason):
        EtcdDatabase(file)


def test_compaction_beyond_the_last_revision_is_an_error(tmp_path, monkeypatch):
    iterate_bucket = BoltFile.iterate_bucket
    records = [BoltRecord(b"finishedCompactRev", (5).to_bytes(8), 0)]
    monkeypatch.setattr(
        BoltFile, "iterate_bucket", lambda bolt, name: records if name == b"meta" else iterate_bucket(bolt, name)
    )
    (tmp_path / "db").write_bytes(CONTENT)
    with open(tmp_path / "db", "rb") as file, pytest.raises(VerificationError, match="compacted_revision=5"):
        EtcdDatabase(file)
