"""A node's announcements to the trackers of all its coordinators."""

import random

from shardex.errors import UnavailableError
from shardex.swarm.messages import AnnounceFile, FileId, FindPeers, PeerList, WithdrawFile
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Message, NodeAddress
from shardex.trust.identity import Role

TRACKER_TIMEOUT_S = 3.0


class TrackerClient:
    """A tracker forgets a node when its connection closes, so each new connection gets every announcement."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._address: NodeAddress | None = None
        self._completeness: dict[FileId, bool] = {}
        self._connections: list[Connection] = []
        endpoint.on_connect(self._add_connection)
        for connection in endpoint.connections:
            self._add_connection(connection)

    def set_address(self, address: NodeAddress) -> None:
        self._address = address
        for connection in self._connections:
            self._announce_all_files(connection)

    def announce_file(self, file_id: FileId, is_complete: bool) -> bool:
        """Return whether the announcement differs from the previous one."""
        if self._completeness.get(file_id) == is_complete:
            return False
        self._completeness[file_id] = is_complete
        self.broadcast(AnnounceFile(file_id, self._address, is_complete))
        return True

    def withdraw_file(self, file_id: FileId) -> None:
        if self._completeness.pop(file_id, None) is not None:
            self.broadcast(WithdrawFile(file_id))

    def broadcast(self, message: Message) -> None:
        for connection in self._connections:
            connection.send(message)

    async def find_peers(self, request: FindPeers) -> tuple[Connection, PeerList]:
        """Also return the tracker that answered, which arranges the introductions."""
        if not self._connections:
            raise UnavailableError("no coordinator is connected")
        tracker = random.choice(self._connections)
        return tracker, await tracker.call(request, TRACKER_TIMEOUT_S)

    def _add_connection(self, connection: Connection) -> None:
        # A coordinator that dials may be its settler process, which has no tracker.
        if connection.peer_role == Role.COORDINATOR and not connection.is_server:
            self._connections.append(connection)
            connection.on_close(self._connections.remove)
            self._announce_all_files(connection)

    def _announce_all_files(self, connection: Connection) -> None:
        for file_id, is_complete in self._completeness.items():
            connection.send(AnnounceFile(file_id, self._address, is_complete))
