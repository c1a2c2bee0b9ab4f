"""The messages of docs/substation-protocol.md, for a client with one substation and for subscribers."""

from __future__ import annotations

import io
import struct
import zlib
from typing import Iterator, NamedTuple

REPLY, REQUEST = 6, 7
ATTACH, HEARTBEAT, INPUTS, LOCATE, READ_CYCLES, REPORT_LATE = 0, 2, 3, 4, 6, 7
LOCATIONS, REJECTED, RESULTS, SESSION_STATUS = 2, 3, 4, 5
PING, PONG = 7, 10
CLUSTER_FILE = 16
FILES, REQUEST_FILES = 0, 2
SUBSCRIBE = 20
SUBSCRIBED, OUTPUTS = 20, 21
PRESENT, ABSENT, FAILED = 0, 1, 2
HAS_INPUT, HAS_COMMAND, HAS_HASH = 1, 2, 16
HASH_SESSION_PREFIX = 0x48415348
HASH_PRIME = 2**63 - 790_347_031
MAX_INPUT_BYTES = 64 * 1024


class Output(NamedTuple):
    kind: int
    epoch: int
    provenance: int
    payload: bytes


class InputDigest(NamedTuple):
    """`payload_hash` is None in a result that an earlier release logged."""

    crc: int
    length: int
    payload_hash: bytes | None


class ResultEntry(NamedTuple):
    """`input_digest` is None if no input was sealed; `output` is None while it is pending."""

    handle: int
    tick: int
    deadline_us: int
    input_digest: InputDigest | None
    output: Output | None


def compute_input_digest(payload: bytes) -> InputDigest:
    payload_hash = int.from_bytes(payload, "big") % HASH_PRIME + 1
    return InputDigest(zlib.crc32(payload), len(payload), payload_hash.to_bytes(8, "little"))


def is_same_input(first: InputDigest | None, second: InputDigest | None) -> bool:
    if first and second and None in (first.payload_hash, second.payload_hash):
        return (first.crc, first.length) == (second.crc, second.length)
    return first == second


def encode_value(value: int | str | bytes | list | tuple) -> bytes:
    """A list starts with its length. A tuple is a record: only its fields."""
    if isinstance(value, str):
        value = value.encode()
    if isinstance(value, bytes):
        return encode_value(len(value)) + value
    if isinstance(value, list):
        value = (len(value), *value)
    if isinstance(value, tuple):
        return b"".join(map(encode_value, value))
    rest, encoded = (value << 1) ^ (value >> 63), bytearray()
    while rest > 0x7F:
        encoded.append(rest & 0x7F | 0x80)
        rest >>= 7
    return bytes([*encoded, rest])


def pack_input(handle: int, tick: int, payload: bytes) -> bytes:
    return struct.pack("<iqi", handle, tick, len(payload)) + payload


class Reader(io.BytesIO):
    def read_integer(self) -> int:
        value = shift = 0
        while True:
            (byte,) = self.read(1)
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return (value >> 1) ^ -(value & 1)

    def read_bytes(self) -> bytes:
        return self.read(self.read_integer())

    def read_strings(self) -> list[str]:
        return [self.read_bytes().decode() for _ in range(self.read_integer())]

    def read_struct(self, layout: str) -> tuple:
        return struct.unpack(layout, self.read(struct.calcsize(layout)))


def unpack_results(batch: bytes) -> Iterator[ResultEntry]:
    reader = Reader(batch)
    while reader.tell() < len(batch):
        handle, tick, deadline_us, flags = reader.read_struct("<iqIB")
        input_digest = output = None
        if flags & HAS_INPUT:
            input_digest = InputDigest(*reader.read_struct("<II"), reader.read(8) if flags & HAS_HASH else None)
        if flags & HAS_COMMAND:
            kind = flags >> 2 & 3
            epoch, provenance = (0, 0) if kind == ABSENT else reader.read_struct("<qq")
            payload = reader.read(reader.read_struct("<i")[0]) if kind == PRESENT else b""
            output = Output(kind, epoch, provenance, payload)
        yield ResultEntry(handle, tick, deadline_us, input_digest, output)
