"""Moves connections to changed credential files, once a gateway has accepted those."""

from __future__ import annotations

import asyncio
import ssl
from typing import Collection, Iterable

from .connection import Connection, Probe
from .credential import Credential

RELOAD_INTERVAL_S = 0.5


async def follow_credential(
    credential: Credential, connections: Collection[Connection], instance_id: int, probe: Probe
) -> None:
    """Replace one of `connections` at a time. The new files must pass `probe`."""
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_S)
        await asyncio.to_thread(credential.reload_files)
        probed = [connection for connection in connections if connection.traffic_class == probe.traffic_class]
        if credential.candidate and await _is_accepted(credential.candidate, probed, probe):
            credential.adopt_candidate()
        for connection in connections:
            if connection.replace_if_outdated(instance_id):
                break


async def _is_accepted(context: ssl.SSLContext, connections: Iterable[Connection], probe: Probe) -> bool:
    """Return true as soon as one gateway shows that `context` is usable."""
    tasks = [asyncio.create_task(connection.probe_context(context, probe)) for connection in connections]
    try:
        for task in asyncio.as_completed(tasks):
            if await task:
                return True
        return False
    finally:
        for task in tasks:
            task.cancel()
