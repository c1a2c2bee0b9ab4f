"""A substation with a valid certificate and defective firmware, which reconnects whenever it is refused."""

import asyncio
import itertools
import random
import struct
import time
from collections import Counter
from pathlib import Path

from bumpless import wire
from bumpless.connection import CYCLE, PROTOCOL_VERSION
from bumpless.credential import Credential

SESSION_ID = 1
HANDLE = 0
MAX_CONNECTION_S = 1
RECONNECT_INTERVAL_S = 0.01


def encode_frame(body: bytes) -> bytes:
    return struct.pack(">I", len(body)) + body


def encode_request(tag: int, *fields: object) -> bytes:
    return encode_frame(wire.encode_value((wire.REQUEST, tag, *fields)))


async def read_frame(reader: asyncio.StreamReader) -> bytes:
    (length,) = struct.unpack(">I", await reader.readexactly(4))
    return await reader.readexactly(length)


class FaultySubstation:
    def __init__(self, name: str, credential_directory: Path, rate_hz: int) -> None:
        self._name = name
        self._context = Credential(credential_directory).context
        self._rate_hz = rate_hz
        self._counts: Counter[str] = Counter()

    async def send_traffic(self, addresses: list[tuple[str, int]], duration_s: float) -> Counter[str]:
        group_id = await self._locate_group(addresses[0])
        end_s = time.monotonic() + duration_s
        await asyncio.gather(*(self._send_to_gateway(address, group_id, end_s) for address in addresses))
        return self._counts

    def _create_bursts(self, group_id: int) -> list[bytes]:
        """No input is for an open tick, because the rig must know every accepted input to verify the run."""
        generator = random.Random(1)
        past_tick = int(time.time() - 5) * self._rate_hz
        future_tick = past_tick + 86_400 * self._rate_hz
        bindings = [(HANDLE, group_id, self._name)]

        def encode_input(tick: int, size_bytes: int) -> bytes:
            return encode_request(wire.INPUTS, SESSION_ID, wire.pack_input(HANDLE, tick, bytes(size_bytes)))

        return [
            encode_input(past_tick, 100) * 200,
            encode_input(future_tick, wire.MAX_INPUT_BYTES),
            encode_input(future_tick, 1 << 20),
            encode_request(wire.INPUTS, SESSION_ID, wire.pack_input(HANDLE, past_tick, b"") * 50_000),
            encode_request(wire.INPUTS, SESSION_ID, generator.randbytes(4096)),
            encode_request(wire.READ_CYCLES, SESSION_ID, past_tick - 1024, past_tick, bindings) * 200,
            encode_request(wire.LOCATE, ["another-substation"]) * 200,
            b"".join(encode_frame(generator.randbytes(length)) for length in range(1, 200)),
            generator.randbytes(1 << 16),
        ]

    async def _send_to_gateway(self, address: tuple[str, int], group_id: int, end_s: float) -> None:
        attach = encode_request(wire.ATTACH, SESSION_ID, 1, [(HANDLE, group_id, self._name)])
        bursts = itertools.cycle(self._create_bursts(group_id))
        while time.monotonic() < end_s:
            try:
                async with asyncio.timeout(MAX_CONNECTION_S):
                    await self._repeat_burst(address, attach, next(bursts))
            except* (OSError, EOFError):
                await asyncio.sleep(RECONNECT_INTERVAL_S)

    async def _repeat_burst(self, address: tuple[str, int], attach: bytes, burst: bytes) -> None:
        reader, writer = await self._open_connection(address)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._count_rejections(reader))
                writer.write(attach)
                while not writer.is_closing():
                    writer.write(burst)
                    self._counts["sent_bytes"] += len(burst)
                    await writer.drain()
                    await asyncio.sleep(0)
        finally:
            if not writer.is_closing():
                writer.transport.abort()

    async def _count_rejections(self, reader: asyncio.StreamReader) -> None:
        prefix = wire.encode_value((wire.REPLY, wire.REJECTED))
        while True:
            if (await read_frame(reader)).startswith(prefix):
                self._counts["rejection_count"] += 1

    async def _locate_group(self, address: tuple[str, int]) -> int:
        reader, writer = await self._open_connection(address)
        writer.write(encode_request(wire.LOCATE, [self._name]))
        prefix = wire.encode_value((wire.REPLY, wire.LOCATIONS))
        while not (frame := await read_frame(reader)).startswith(prefix):
            pass
        writer.transport.abort()
        fields = wire.Reader(frame[len(prefix) :])
        _version, _group_count, group_id = (fields.read_integer() for _ in range(3))
        return group_id

    async def _open_connection(self, address: tuple[str, int]) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        reader, writer = await asyncio.open_connection(*address)
        writer.write(bytes([CYCLE]))
        await writer.start_tls(self._context)
        self._counts["connection_count"] += 1
        writer.write(encode_frame(struct.pack(">iq", PROTOCOL_VERSION, self._counts["connection_count"])))
        return reader, writer
