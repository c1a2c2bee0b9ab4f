"""The connections to all gateways, which follow added, replaced, removed and revoked ones."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
from typing import Callable

from . import wire
from .cluster import ClusterFile
from .cluster_file_store import CLUSTER_FILE_NAME, REVOCATION_FILE_NAME, ClusterFileStore
from .connection import BULK, CYCLE, Connection
from .credential import Credential

COMPARISON_INTERVAL_S = 1


class GatewayPool:
    def __init__(self, gateways: dict[str, tuple[str, int]], credential: Credential, store: ClusterFileStore) -> None:
        # By gateway and traffic class. Other objects keep views of it.
        self.connections: dict[tuple[str, int], Connection] = {}
        self._credential = credential
        self._store = store
        self._received_files: asyncio.Queue[tuple[str, bytes, bytes]] = asyncio.Queue(maxsize=1)
        for gateway, address in gateways.items():
            self._add_gateway(gateway, address)

    def handle_files(self, connection: Connection, reader: wire.Reader) -> None:
        """Take the fields of a `Files` message. It is dropped while another waits, because the request is repeated."""
        with contextlib.suppress(asyncio.QueueFull):
            self._received_files.put_nowait((connection.gateway, reader.read_bytes(), reader.read_bytes()))

    async def serve_forever(self, instance_id: int, handle_reply: Callable[[Connection, wire.Reader], None]) -> None:
        await asyncio.to_thread(self._store.load_copies)
        receivers: dict[Connection, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._request_files())
            tasks.create_task(self._close_revoked_connections())
            while True:
                self._apply_files()
                for connection in receivers.keys() - self.connections.values():
                    receivers.pop(connection).cancel()
                for connection in self.connections.values() - receivers.keys():
                    receivers[connection] = tasks.create_task(connection.receive_replies(instance_id, handle_reply))
                gateway, cluster_file, revocation_list = await self._received_files.get()
                for name, compressed in (REVOCATION_FILE_NAME, revocation_list), (CLUSTER_FILE_NAME, cluster_file):
                    await asyncio.to_thread(self._store.adopt_compressed_file, name, gateway, compressed)

    async def _request_files(self) -> None:
        """Ask one gateway at a time, so that a slow link carries each file once."""
        for request_count in itertools.count():
            await asyncio.sleep(COMPARISON_INTERVAL_S)
            if candidates := [each for each in self.connections.values() if each.traffic_class == BULK and each.is_open()]:
                request = (wire.CLUSTER_FILE, wire.REQUEST_FILES, *self._store.get_version())
                candidates[request_count % len(candidates)].send_message(request)

    async def _close_revoked_connections(self) -> None:
        while True:
            await asyncio.sleep(COMPARISON_INTERVAL_S)
            for connection in self.connections.values():
                connection.close_if_revoked()

    def _apply_files(self) -> None:
        self._credential.revoked_serials |= self._store.revoked_serials
        if self._store.cluster_file:
            self._apply_cluster_file(self._store.cluster_file)

    def _apply_cluster_file(self, cluster_file: ClusterFile) -> None:
        self._credential.revoked_serials |= cluster_file.collect_revoked_serials()
        for gateway, address in cluster_file.get_addresses("gateway", "port").items():
            if (gateway, CYCLE) not in self.connections:
                self._add_gateway(gateway, address)
            elif cluster_file.get_node_revision(gateway):
                for traffic_class in (CYCLE, BULK):
                    self.connections[gateway, traffic_class].set_signed_address(address)
        for key in itertools.product(cluster_file.list_removed_nodes(), (CYCLE, BULK)):
            self.connections.pop(key, None)

    def _add_gateway(self, gateway: str, address: tuple[str, int]) -> None:
        for traffic_class in (CYCLE, BULK):
            self.connections[gateway, traffic_class] = Connection(gateway, address, traffic_class, self._credential)
