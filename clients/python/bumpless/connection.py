"""A mutual TLS connection to one gateway that reopens itself."""

from __future__ import annotations

import asyncio
import logging
import secrets
import ssl
import struct
from typing import Callable, NamedTuple

from . import wire
from .address import Address
from .credential import Credential

PROTOCOL_VERSION = 1
CYCLE, BULK = 0, 1
# Gateways answer each heartbeat, so this much silence means that the connection is dead.
TIMEOUT_S = 3
RETRY_INTERVAL_S = 0.2
MAX_QUEUE_BYTES = 1 << 20
TLS_RECORD_BYTES = 16 << 10
X509_V_ERR_CERT_REVOKED = 23
logger = logging.getLogger("bumpless")


class Probe(NamedTuple):
    """A request, as its tag and fields, that gets the reply `reply_tag` if a certificate authorizes `subject`."""

    traffic_class: int
    request: tuple
    reply_tag: int
    subject: str


class Connection:
    def __init__(self, gateway: str, address: tuple[str, int], traffic_class: int, credential: Credential) -> None:
        self.gateway = gateway
        self.traffic_class = traffic_class
        self.connection_count = 0
        self._given_address = Address(*address)
        self._newest_address = address
        # The first is in use, and a failure moves it to the end.
        self._addresses = [self._given_address]
        self._credential = credential
        self._writer: asyncio.StreamWriter | None = None
        self._refused_context: ssl.SSLContext | None = None
        self._replacement: asyncio.Task[tuple[asyncio.StreamReader, asyncio.StreamWriter]] | None = None

    def replace_if_outdated(self, instance_id: int) -> bool:
        """Return true if the connection has earlier credential files. It stays in use until its replacement is open."""
        writer = self._writer
        if not writer or writer.get_extra_info("sslcontext") is self._credential.context:
            return False
        if not self._replacement:
            self._replacement = asyncio.create_task(self._open_streams(instance_id))
            self._replacement.add_done_callback(lambda _: writer.transport.abort())
        return True

    def set_signed_address(self, address: tuple[str, int]) -> None:
        """Add the address of a replaced gateway. The given one stays, because it may be the only one that this machine reaches."""
        if address != self._newest_address:
            self._newest_address = address
            self._addresses = [Address(*address), self._given_address]

    def close_if_revoked(self) -> None:
        certificate = self._writer and self._writer.get_extra_info("peercert")
        if certificate and self._credential.is_revoked(certificate):
            self._writer.transport.abort()

    def is_open(self) -> bool:
        return self._writer is not None

    def send_request(self, tag: int, *fields: object) -> None:
        self.send_message((wire.REQUEST, tag, *fields))

    def send_message(self, message: tuple) -> None:
        """Send a family, a tag and its fields, or drop them while the connection is down or slow."""
        if self._writer and self._writer.transport.get_write_buffer_size() < MAX_QUEUE_BYTES:
            self._writer.write(self._encode_frame(message))

    async def receive_replies(self, instance_id: int, handle_reply: Callable[[Connection, wire.Reader], None]) -> None:
        """Keep the connection open and pass on its replies, until the task is cancelled."""
        logged_error_type: type[Exception] | None = None
        while True:
            writer = None
            replacement, self._replacement = self._replacement, None
            try:
                reader, writer = await (replacement or self._open_streams(instance_id))
                self.connection_count += 1
                logged_error_type = None
                while True:
                    if body := await self._read_frame(reader):
                        handle_reply(self, wire.Reader(body))
            except (OSError, EOFError) as error:
                if self._replacement:
                    logger.info("reconnecting to %s with the new credential files", self.gateway)
                elif type(error) is not logged_error_type:
                    logged_error_type = type(error)
                    logger.warning("connection to %s failed; retrying until it succeeds: %r", self.gateway, error)
            except BaseException:
                if self._replacement:
                    self._replacement.cancel()
                raise
            finally:
                if self._writer is writer:
                    self._writer = None
                if writer:
                    writer.transport.abort()
            if not self._replacement:
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _open_streams(self, instance_id: int) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Open a connection, and send all further requests on it."""
        address = self._addresses[0]
        try:
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = await address.open_connection()
                try:
                    await self._exchange_hellos(reader, writer, instance_id, self._credential.context)
                except BaseException:
                    writer.transport.abort()
                    raise
        except (OSError, EOFError):
            self._addresses.sort(key=lambda each: each is address)
            raise
        self._writer = writer
        return reader, writer

    async def probe_context(self, context: ssl.SSLContext, probe: Probe) -> bool:
        """Return true if `context` may send `probe` on a further connection, or validly revokes the gateway."""
        writer = None
        try:
            async with asyncio.timeout(TIMEOUT_S):
                reader, writer = await self._addresses[0].open_connection()
                await self._exchange_hellos(reader, writer, secrets.randbits(63), context)
                writer.write(self._encode_frame((wire.REQUEST, *probe.request)))
                while not (body := await self._read_frame(reader)):
                    pass
            if not body.startswith(wire.encode_value((wire.REPLY, probe.reply_tag))):
                raise ConnectionError(f"the certificate does not authorize {probe.subject}")
            return True
        except (OSError, EOFError) as error:
            if isinstance(error, ssl.SSLCertVerificationError) and error.verify_code == X509_V_ERR_CERT_REVOKED:
                return True
            if context is not self._refused_context:
                self._refused_context = context
                logger.warning("the new credential files do not work with %s: %r", self.gateway, error)
            return False
        finally:
            if writer:
                writer.transport.abort()

    async def _exchange_hellos(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, instance_id: int, context: ssl.SSLContext
    ) -> None:
        writer.write(bytes([self.traffic_class]))
        await writer.start_tls(context)
        self._credential.check_peer(writer.get_extra_info("peercert"), "gateway", self.gateway)
        writer.write(struct.pack(">Iiq", 12, PROTOCOL_VERSION, instance_id))
        (version,) = struct.unpack_from(">i", await self._read_frame(reader))
        if version != PROTOCOL_VERSION:
            raise ConnectionError(f"the gateway has protocol version {version}; this client has {PROTOCOL_VERSION}")

    @staticmethod
    def _encode_frame(message: tuple) -> bytes:
        body = wire.encode_value(message)
        return struct.pack(">I", len(body)) + body

    @staticmethod
    async def _read_frame(reader: asyncio.StreamReader) -> bytes:
        async with asyncio.timeout(TIMEOUT_S):
            (length,) = struct.unpack(">I", await reader.readexactly(4))
            body = await reader.readexactly(min(length, TLS_RECORD_BYTES))
        parts = [body]
        # The timeout applies to each part, because a large frame takes long on a slow link.
        for offset in range(len(body), length, TLS_RECORD_BYTES):
            async with asyncio.timeout(TIMEOUT_S):
                parts.append(await reader.readexactly(min(length - offset, TLS_RECORD_BYTES)))
        return b"".join(parts)
