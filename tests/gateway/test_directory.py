from unittest import mock

from msgspec.structs import replace

from shardex.gateway.routing.directory import Directory
from shardex.registry.records import BlockId, Capacity, MemberRecord


def test_member_that_moved_to_another_cell_gets_no_jobs_or_screens():
    block, key = BlockId("model", 0), ("model", 0)
    record = MemberRecord(Capacity(1, 1), cell=3, block=block, admitted_blocks=(block,))
    registry = mock.Mock(members=mock.Mock(rows={"member": record}), convictions=mock.Mock(rows={}))
    registry.suspensions.rows = registry.witness_periods.rows = {}
    directory = Directory(mock.Mock(), registry, mock.Mock(is_convicted=lambda _: False), cell=3)
    (handle_row_change,) = registry.members.add_listener.call_args.args
    member = directory.get_member("member")
    member.loaded_blocks = [key]
    handle_row_change("member", record)
    assert directory.holders[key] == directory.loaders[key] == [member]

    registry.members.rows["member"] = replace(record, cell=4)
    handle_row_change("member", registry.members.rows["member"])
    assert directory.holders[key] == directory.loaders[key] == []
