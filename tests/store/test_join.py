"""A store node that joins: its certificate, and the comparison of its database with its peers'."""

import datetime
from types import SimpleNamespace
from unittest import mock

import pytest
from cryptography import x509

from shardex.store.server import provisioning
from shardex.store.server.guard import DiskSummary
from shardex.store.server.service import StoreNode
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize("offset_days", [-20 * 365, 2])
def test_certificate_of_a_joining_node_is_valid_after_its_clock_is_corrected(offset_days):
    now = datetime.datetime.now(datetime.UTC)
    with mock.patch.object(provisioning, "datetime", wraps=datetime, UTC=datetime.UTC) as clock:
        clock.datetime.now.return_value = now + datetime.timedelta(days=offset_days)
        pems = provisioning.create_untrusted_certificate("127.0.0.1")
    for pem in pems:
        certificate = x509.load_pem_x509_certificate(pem.encode())
        assert certificate.not_valid_before_utc < now < certificate.not_valid_after_utc


@pytest.mark.parametrize("is_equal", [False, True])
@pytest.mark.parametrize("full_index", [0, 2])
@run_in_virtual_time
async def test_node_without_disk_space_does_not_make_the_others_repeat_their_scans(full_index, is_equal):
    inspections = []

    async def inspect_nodes(indexes, source_index):
        inspections.append(list(indexes))
        return {
            index: DiskSummary("store", len(inspections), b"" if is_equal or index != full_index else b"other")
            for index in indexes
            if index != full_index or len(inspections) > 10
        }

    node = SimpleNamespace(
        _config=SimpleNamespace(index=0),
        _source_indexes=[1, 2],
        _inspector=SimpleNamespace(inspect_nodes=inspect_nodes),
        _fetch_report=mock.AsyncMock(),
    )
    assert await StoreNode._verify_copy(node) == is_equal
    assert inspections == [[0, 1, 2], *[[full_index]] * 10, [0, 1, 2]]
