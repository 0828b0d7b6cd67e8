"""Ends etcd's NOSPACE alarm once space is free again. etcd itself neither shrinks its file nor clears the alarm."""

import logging
from collections.abc import Callable
from typing import Any

from aetcd import rpc

from shardex.store.etcd import QUOTA_KEY, create_exempt_transaction, create_put_operation

logger = logging.getLogger(__name__)

DEFAULT_QUOTA_BYTES = 8 << 30
RECOVERED_SHARE_OF_QUOTA = 0.8  # The margin keeps a nearly full store from being defragmented repeatedly.
_CALL_TIMEOUT_S = 2.0
_DEFRAGMENTATION_TIMEOUT_S = 600.0


async def recover_from_quota_alarm(channel: Any, quota_bytes: int, on_defragmentation: Callable[[], None]) -> None:
    """Defragment only the member behind `channel`. Raise AioRpcError if it does not answer."""
    stub = rpc.MaintenanceStub(channel)
    status = await stub.Status(rpc.StatusRequest(), timeout=_CALL_TIMEOUT_S)
    max_size_bytes = RECOVERED_SHARE_OF_QUOTA * quota_bytes
    if not any("NOSPACE" in error for error in status.errors):
        return
    if status.dbSizeInUse > max_size_bytes:
        # Only a later write frees the pages of compacted keys.
        write = rpc.TxnRequest(success=[create_put_operation(QUOTA_KEY, b"")])
        await rpc.KVStub(channel).Txn(create_exempt_transaction(write), timeout=_CALL_TIMEOUT_S)
        return
    if status.dbSize > max_size_bytes:  # The quota counts free pages too.
        logger.warning("defragmenting: size_bytes=%d, used_bytes=%d", status.dbSize, status.dbSizeInUse)
        on_defragmentation()
        await stub.Defragment(rpc.DefragmentRequest(), timeout=_DEFRAGMENTATION_TIMEOUT_S)
    # A stopped peer cannot clear its own alarm. One that is still full raises it again at the next write.
    for alarm in (await stub.Alarm(rpc.AlarmRequest(action=rpc.AlarmRequest.GET), timeout=_CALL_TIMEOUT_S)).alarms:
        if alarm.alarm == rpc.AlarmType.Value("NOSPACE"):
            request = rpc.AlarmRequest(action=rpc.AlarmRequest.DEACTIVATE, memberID=alarm.memberID, alarm=alarm.alarm)
            await stub.Alarm(request, timeout=_CALL_TIMEOUT_S)
