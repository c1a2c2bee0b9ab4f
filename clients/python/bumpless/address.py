"""The address of a gateway, which stays usable while DNS is down."""

from __future__ import annotations

import asyncio
import socket

# How long the lookup of a known name may take before its last addresses are used.
FALLBACK_DELAY_S = 0.1


class Address:
    def __init__(self, host: str, port: int) -> None:
        self._host = host
        self._port = port
        self._known_addresses: list[str] = []
        self._error = OSError(f"cannot resolve host={host}")
        self._lookup: asyncio.Task[None] | None = None

    async def open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Connect to the first address of the host that accepts. A stale one is safe, because TLS authenticates the peer."""
        if not self._lookup or self._lookup.done():
            self._lookup = asyncio.create_task(self._resolve_host())
        await asyncio.wait([self._lookup], timeout=FALLBACK_DELAY_S if self._known_addresses else None)
        error = self._error
        for address in self._known_addresses:
            try:
                return await asyncio.open_connection(address, self._port)
            except OSError as failure:
                error = failure
        raise error

    async def _resolve_host(self) -> None:
        try:
            results = await asyncio.get_running_loop().getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
            self._known_addresses = [str(address[0]) for *_, address in results]
        except OSError as error:
            self._error = error
