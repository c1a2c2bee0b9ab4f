"""Receives the voted outputs of components from two gateways at once."""

from __future__ import annotations

import asyncio
import secrets
import time
from collections import deque
from dataclasses import dataclass
from typing import Iterable, NamedTuple

from . import wire
from .cluster import Cluster
from .connection import BULK, Connection, Probe
from .credential import Credential
from .rotation import follow_credential

GATEWAY_COUNT = 2
RENEWAL_INTERVAL_S = 0.5
GATEWAY_TIMEOUT_S = 1.9
SILENCE_TIMEOUT_S = 3
MAX_NAME_BYTES_PER_REQUEST = 4_000
EVENT_OVERHEAD_BYTES = 256
PROBE = Probe(BULK, (wire.SUBSCRIBE, 0, []), wire.SUBSCRIBED, "subscriptions")


class Output(NamedTuple):
    """An output on which a quorum of replicas agrees. `unix_us` is the start of `tick`."""

    component: str
    tick: int
    unix_us: int
    epoch: int
    has_failed: bool
    payload_type: str
    payload: bytes


class Loss(NamedTuple):
    """Any outputs of the ticks from `first_tick` until before `end_tick` are lost."""

    component: str
    first_tick: int
    end_tick: int


class Interruption(NamedTuple):
    """The last output is no longer current. `cause` is unknown_component or unavailable."""

    component: str
    cause: str


Event = Output | Loss | Interruption


@dataclass
class _Position:
    last_entry_s: float
    # The end of the last entry that is queued, or 0.
    next_tick: int = 0
    interruption: str = ""


class Subscription:
    """Use it with `async with`, and read its events with `async for`, on one event loop.

    Beyond `capacity_bytes` of unread events, outputs are dropped, and a `Loss` precedes the next one.
    Reading raises `PermissionError` once every gateway has rejected the subscription.
    """

    def __init__(
        self, cluster: Cluster, components: Iterable[str], *, every_ms: int = 0, capacity_bytes: int = 16 << 20
    ) -> None:
        """With a positive `every_ms`, only the first output in each such period of Unix time is delivered."""
        self._cluster = cluster
        self._credential = Credential(cluster.credential_directory)
        self._every_ms = every_ms
        self._free_bytes = capacity_bytes
        # The first output does not wait for the start of a period.
        self._positions = {name: _Position(time.monotonic() - every_ms / 1000) for name in components}
        self._instance_id = secrets.randbits(63)
        self._gateways = cluster.read_gateways()
        self._gateway_index = secrets.randbits(16)
        self._connections: dict[str, Connection] = {}
        self._answer_times_s: dict[str, float] = {}
        self._rejecting_gateways: set[str] = set()
        self._events: deque[Event] = deque()
        self._error: BaseException | None = None
        self._is_readable = asyncio.Event()

    async def __aenter__(self) -> Subscription:
        self._task = asyncio.create_task(self._serve_forever())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    def __aiter__(self) -> Subscription:
        return self

    async def __anext__(self) -> Event:
        while not self._events:
            if self._error:
                raise self._error
            self._is_readable.clear()
            await self._is_readable.wait()
        self._free_bytes += _get_size_bytes(self._events[0])
        return self._events.popleft()

    async def _serve_forever(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(min(GATEWAY_COUNT, len(self._gateways))):
                    tasks.create_task(self._use_gateways())
                tasks.create_task(follow_credential(self._credential, self._connections.values(), self._instance_id, PROBE))
                tasks.create_task(self._watch_silence())
        except ExceptionGroup as errors:
            self._error = errors.exceptions[0]
            self._is_readable.set()

    async def _use_gateways(self) -> None:
        """Use one gateway for as long as it answers, and then the next."""
        while True:
            self._gateway_index += 1
            gateway = list(self._gateways)[self._gateway_index % len(self._gateways)]
            if gateway not in self._connections:
                self._connections[gateway] = Connection(gateway, self._gateways[gateway], BULK, self._credential)
                await self._use_connection(self._connections[gateway])
                del self._connections[gateway]
                self._gateways = self._cluster.read_gateways()
            await asyncio.sleep(RENEWAL_INTERVAL_S / 10)

    async def _use_connection(self, connection: Connection) -> None:
        self._answer_times_s[connection.gateway] = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            receiver = tasks.create_task(connection.receive_replies(self._instance_id, self._handle_reply))
            while time.monotonic() - self._answer_times_s.get(connection.gateway, 0) < GATEWAY_TIMEOUT_S:
                for names in _split_names(self._positions):
                    connection.send_request(wire.SUBSCRIBE, self._every_ms, names)
                await asyncio.sleep(RENEWAL_INTERVAL_S if connection.is_open() else RENEWAL_INTERVAL_S / 10)
            receiver.cancel()

    async def _watch_silence(self) -> None:
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            oldest_s = time.monotonic() - self._every_ms / 1000 - SILENCE_TIMEOUT_S
            for component, position in self._positions.items():
                if not position.interruption and position.last_entry_s < oldest_s:
                    self._report_interruption(component, "unavailable")

    def _handle_reply(self, connection: Connection, reader: wire.Reader) -> None:
        match reader.read_integer(), reader.read_integer():
            case wire.REPLY, wire.OUTPUTS:
                for _ in range(reader.read_integer()):
                    self._read_entry(reader)
            case wire.REPLY, wire.SUBSCRIBED if connection.gateway in self._answer_times_s:
                self._answer_times_s[connection.gateway] = time.monotonic()
                self._rejecting_gateways.discard(connection.gateway)
                for component in reader.read_strings():
                    self._report_interruption(component, "unknown_component")
            case wire.REPLY, wire.REJECTED:
                self._answer_times_s.pop(connection.gateway, None)
                self._rejecting_gateways.add(connection.gateway)
                if self._rejecting_gateways >= self._gateways.keys():
                    self._error = PermissionError(f"the gateways rejected the subscription: {reader.read_bytes().decode()}")
                    self._is_readable.set()

    def _read_entry(self, reader: wire.Reader) -> None:
        component = reader.read_bytes().decode()
        first_tick, end_tick, tick, unix_us, epoch, kind = (reader.read_integer() for _ in range(6))
        payload_type, payload = reader.read_bytes().decode(), reader.read_bytes()
        position = self._positions[component]
        if tick < position.next_tick:
            return
        position.last_entry_s = time.monotonic()
        position.interruption = ""
        losses = [Loss(component, position.next_tick, first_tick)] if 0 < position.next_tick < first_tick else []
        if kind == wire.ABSENT:
            # The other gateway may still cover the gap.
            position.next_tick = position.next_tick if losses else end_tick
        elif self._offer_events(*losses, Output(component, tick, unix_us, epoch, kind == wire.FAILED, payload_type, payload)):
            position.next_tick = end_tick
        else:
            position.next_tick = position.next_tick or tick

    def _report_interruption(self, component: str, cause: str) -> None:
        position = self._positions[component]
        if position.interruption != cause and self._offer_events(Interruption(component, cause)):
            position.interruption = cause

    def _offer_events(self, *events: Event) -> bool:
        if self._free_bytes <= 0:
            return False
        self._free_bytes -= sum(map(_get_size_bytes, events))
        self._events.extend(events)
        self._is_readable.set()
        return True


def _get_size_bytes(event: Event) -> int:
    return EVENT_OVERHEAD_BYTES + (len(event.payload) if isinstance(event, Output) else 0)


def _split_names(names: Iterable[str]) -> list[list[str]]:
    """Return lists of `names` that each fit a request."""
    parts: list[list[str]] = []
    size_bytes = MAX_NAME_BYTES_PER_REQUEST
    for name in names:
        name_bytes = len(wire.encode_value(name))
        size_bytes += name_bytes
        if size_bytes > MAX_NAME_BYTES_PER_REQUEST:
            parts.append([])
            size_bytes = name_bytes
        parts[-1].append(name)
    return parts
