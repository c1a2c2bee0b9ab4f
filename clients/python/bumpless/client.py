"""The client of one substation: inputs, commands, deadlines and resolution."""

from __future__ import annotations

import asyncio
import random
import secrets
import time
from collections import OrderedDict
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, NamedTuple

from . import wire
from .cluster_file_store import ClusterFileStore
from .connection import BULK, CYCLE, Connection, Probe, logger
from .credential import Credential
from .fail_safe import FailSafeCounter
from .gateway_pool import GatewayPool
from .rotation import follow_credential

SWEEP_INTERVAL_S = 0.25
COMPARISON_WINDOW_US = 1_000_000
RESOLUTION_TIMEOUT_US = 24 * 3_600_000_000
TICKS_PER_BITMAP = 1 << 16
# Keeps deferred reports within a gateway's rate limit.
MAX_REPORTS_PER_BATCH = 100
MAX_TICKS_PER_READ = 128


class Command(NamedTuple):
    tick: int
    epoch: int
    payload: bytes


class CycleResult(NamedTuple):
    """`answer` is accepted, refused or unknown. `status` is on_time, late, refused or failed."""

    tick: int
    answer: str
    status: str
    command: Command | None
    conflict_count: int


class Listener:
    """The application's side of a client. Its methods run on the event loop and must not block.

    An exception from one of them ends `serve_forever`.
    """

    def execute_command(self, command: Command) -> None:
        """Take a command that is safe to execute: on time, at most once per tick, in tick order."""

    def handle_withheld_command(self, command: Command, reason: str) -> None:
        """Take a command that must not be executed. `reason` is late, early, out_of_order or duplicate."""

    def handle_status(self, tick: int, status: str) -> None:
        """Take the status of a sent cycle, exactly once, at its deadline at the latest."""

    def handle_result(self, result: CycleResult) -> None:
        """Take the final result of a sent cycle, with its command even if that was not executed."""

    def enter_fail_safe(self) -> None:
        """React to `fail_safe_miss_count` consecutive cycles that were not on time.

        For a client that has received a command and never sent an input, every tick is such a cycle.
        """

    def leave_fail_safe(self) -> None:
        """React to the first cycle that is on time after `enter_fail_safe`."""


class _GuardedListener:
    """Keeps a listener's exception from interrupting the client's bookkeeping, or passing for a connection failure."""

    def __init__(self, listener: Listener) -> None:
        self._listener = listener
        self._errors: asyncio.Queue[Exception] = asyncio.Queue(maxsize=1)

    def __getattr__(self, name: str) -> Callable[..., None]:
        def call_method(*arguments: object) -> None:
            try:
                getattr(self._listener, name)(*arguments)
            except Exception as error:
                if self._errors.empty():
                    self._errors.put_nowait(error)

        return call_method

    async def raise_first_error(self) -> None:
        raise await self._errors.get()


@dataclass
class _Cycle:
    group_id: int | None
    deadline_us: int
    sent_digest: wire.InputDigest | None = None
    entry: wire.ResultEntry | None = None
    is_command_on_time: bool = False
    status: str = ""
    conflict_count: int = 0

    def get_answer(self) -> str:
        if self.entry:
            return "accepted" if wire.is_same_input(self.entry.input_digest, self.sent_digest) else "refused"
        # An input without a group never left this client.
        return "refused" if self.group_id is None else "unknown"

    def is_resolved(self) -> bool:
        return self.sent_digest is None or self.get_answer() == "refused" or self.get_output() is not None

    def get_output(self) -> wire.Output | None:
        return self.entry.output if self.entry else None

    def get_command(self) -> Command | None:
        return _get_command(self.entry) if self.entry else None


def _get_command(entry: wire.ResultEntry) -> Command | None:
    output = entry.output
    return Command(entry.tick, output.epoch, output.payload) if output and output.kind == wire.PRESENT else None


class SubstationClient:
    """Await `serve_forever` in a task, and call the other methods on the same event loop."""

    def __init__(
        self,
        substation: str,
        gateways: dict[str, tuple[str, int]],
        credential_directory: Path,
        listener: Listener,
        *,
        rate_hz: int,
        deadline_ms: float,
        fail_safe_miss_count: int = 3,
    ) -> None:
        """`gateways` has hosts and ports, and those tell the client of the others. `deadline_ms` applies until one answers."""
        self._substation = substation
        self._credential = Credential(credential_directory)
        self._pool = GatewayPool(gateways, self._credential, ClusterFileStore(credential_directory))
        self._connections = self._pool.connections
        self._listener = _GuardedListener(listener)
        self._rate_hz = rate_hz
        self._deadline_us = self._previous_deadline_us = int(deadline_ms * 1000)
        self._deadline_change_tick = 0
        self._fail_safe_miss_count = fail_safe_miss_count
        self._instance_id = secrets.randbits(63)
        self._session_id = wire.HASH_SESSION_PREFIX << 32 | secrets.randbits(32)
        # The group's identifier is also the handle, so a handle never changes its meaning.
        self._group_id: int | None = None
        self._gateways_by_group_id: dict[int, list[str]] = {}
        self._location_version = self._generation = 0
        # By gateway, the connection count when the location version was last known to be current.
        self._initial_connection_counts = dict.fromkeys(gateways, 1)
        self._attached = asyncio.Event()
        self._queried_connections: set[Connection] = set()
        self._cycles: OrderedDict[int, _Cycle] = OrderedDict()
        # The cycles that are recent, or have changed since the last sweep.
        self._changed_ticks: set[int] = set()
        # The overdue ones, by group and index of a range of MAX_TICKS_PER_READ ticks.
        self._unresolved_ticks: OrderedDict[tuple[int | None, int], set[int]] = OrderedDict()
        self._sent_tick_bitmaps: dict[int, int] = {}
        self._answered_tick = self._executed_tick = -1
        self._fail_safe = FailSafeCounter(
            fail_safe_miss_count, self._listener.enter_fail_safe, self._listener.leave_fail_safe
        )
        self._has_sent_input = False
        # Reports wait for a gateway's status, because a dead connection accepts writes until its timeout.
        self._unreported_late_count = 0

    def get_current_tick(self) -> int:
        return time.time_ns() * self._rate_hz // 10**9

    def get_elapsed_us(self, tick: int) -> int:
        """Return the time since the start of `tick`; negative before it."""
        return time.time_ns() // 1000 - tick * 10**6 // self._rate_hz

    async def wait_until_attached(self) -> None:
        await self._attached.wait()

    async def serve_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._pool.serve_forever(self._instance_id, self._handle_reply))
            probe = Probe(CYCLE, (wire.LOCATE, [self._substation]), wire.LOCATIONS, f"substation={self._substation}")
            tasks.create_task(follow_credential(self._credential, self._connections.values(), self._instance_id, probe))
            tasks.create_task(self._watch_commands())
            tasks.create_task(self._listener.raise_first_error())
            while True:
                await asyncio.sleep(SWEEP_INTERVAL_S)
                self._queried_connections.clear()
                for connection in self._connections.values():
                    connection.send_request(wire.HEARTBEAT, self._session_id)
                self._report_results()
                self._request_unresolved_cycles()

    def send_input(self, tick: int, payload: bytes) -> None:
        if len(payload) > wire.MAX_INPUT_BYTES:
            raise ValueError(f"payload has {len(payload)} bytes; the limit is {wire.MAX_INPUT_BYTES}")
        bitmap_index, bit_index = divmod(tick, TICKS_PER_BITMAP)
        bitmap = self._sent_tick_bitmaps.get(bitmap_index, 0)
        if bitmap >> bit_index & 1:
            raise ValueError(f"tick={tick} already has an input")
        self._sent_tick_bitmaps[bitmap_index] = bitmap | 1 << bit_index
        if not bitmap:
            self._sent_tick_bitmaps = {
                index: bits
                for index, bits in self._sent_tick_bitmaps.items()
                if self.get_elapsed_us((index + 1) * TICKS_PER_BITMAP) < 2 * RESOLUTION_TIMEOUT_US
            }
        cycle = self._get_cycle(tick, self._group_id)
        self._fail_safe.add_input(tick)
        self._has_sent_input = True
        cycle.sent_digest = wire.compute_input_digest(payload)
        for connection in self._get_connections(cycle.group_id, CYCLE):
            connection.send_request(wire.INPUTS, self._session_id, wire.pack_input(cycle.group_id, tick, payload))
        self._check_deadline(tick, cycle)

    async def _watch_commands(self) -> None:
        """Enter fail-safe when the commands of a client that only receives stop."""
        while not self._has_sent_input:
            ticks = range(self._executed_tick + 1, self._executed_tick + 1 + self._fail_safe_miss_count)
            if self._executed_tick >= 0 and all(map(self._is_overdue, reversed(ticks))):
                self._fail_safe.set_miss_count(self._fail_safe_miss_count)
            await asyncio.sleep(0.5 / self._rate_hz)

    def _is_overdue(self, tick: int) -> bool:
        deadline_us = self._previous_deadline_us if tick < self._deadline_change_tick else self._deadline_us
        return self.get_elapsed_us(tick) > deadline_us

    def _get_connections(self, group_id: int | None, traffic_class: int) -> list[Connection]:
        keys = ((gateway, traffic_class) for gateway in self._gateways_by_group_id.get(group_id, []))
        return [self._connections[key] for key in keys if key in self._connections]

    def _handle_reply(self, connection: Connection, reader: wire.Reader) -> None:
        match reader.read_integer(), reader.read_integer():
            case wire.REPLY, wire.RESULTS if reader.read_integer() == self._session_id:
                for entry in wire.unpack_results(reader.read_bytes()):
                    self._handle_entry(entry)
            case wire.REPLY, wire.SESSION_STATUS if reader.read_integer() == self._session_id:
                self._handle_session_status(connection, reader)
            case wire.REPLY, wire.PING:
                connection.send_request(wire.PONG, self._session_id)
            case wire.REPLY, wire.LOCATIONS:
                self._handle_locations(reader)
            case wire.CLUSTER_FILE, wire.FILES:
                self._pool.handle_files(connection, reader)
            case wire.REPLY, wire.REJECTED:
                logger.error("%s rejected a request: %s", connection.gateway, reader.read_bytes().decode())

    def _handle_session_status(self, connection: Connection, reader: wire.Reader) -> None:
        generation, directory_version, rate_hz = (reader.read_integer() for _ in range(3))
        if rate_hz not in (0, self._rate_hz):
            raise ValueError(f"rate_hz={self._rate_hz} differs from the cluster's rate_hz={rate_hz}")
        # Every input of an unknown session gets a status. A query for each would exceed the gateway's rate limit.
        if connection in self._queried_connections:
            return
        self._reset_location_version_after_restart(connection.gateway)
        if directory_version > self._location_version:
            self._queried_connections.add(connection)
            connection.send_request(wire.LOCATE, [self._substation])
        if connection in self._get_connections(self._group_id, CYCLE):
            if generation == self._generation:
                self._attached.set()
                if count := min(self._unreported_late_count, max(MAX_REPORTS_PER_BATCH, self._rate_hz // 2)):
                    self._unreported_late_count -= count
                    self._report_late_cycles(self._group_id, count)
            else:
                self._queried_connections.add(connection)
                self._send_attach(connection)

    def _reset_location_version_after_restart(self, sender: str) -> None:
        """If most gateways have reconnected at once, the cluster may have restarted from data with lower versions."""
        counts = {each.gateway: each.connection_count for each in self._connections.values() if each.traffic_class == CYCLE}
        reconnected_count = sum(count > self._initial_connection_counts.get(gateway, 1) for gateway, count in counts.items())
        # Gateways that are unreachable do not count, because they may have left the cluster.
        open_count = sum(self._connections[gateway, CYCLE].is_open() for gateway in counts)
        if reconnected_count >= min(2, len(counts)) and 2 * reconnected_count > open_count:
            self._initial_connection_counts = counts
            self._location_version = 0
        elif counts.get(sender) == self._initial_connection_counts.get(sender, 1):
            # A gateway that has kept its connection shows that the others restarted on their own.
            self._initial_connection_counts = counts

    def _handle_locations(self, reader: wire.Reader) -> None:
        version, group_count = reader.read_integer(), reader.read_integer()
        if version <= self._location_version:
            return
        self._location_version, self._group_id = version, None
        self._generation += 1
        if group_count:
            self._group_id, gateways = reader.read_integer(), reader.read_strings()
            if missing := [gateway for gateway in gateways if (gateway, CYCLE) not in self._connections]:
                logger.warning("no address is known for %s; waiting for a newer cluster file from a gateway", missing)
            self._gateways_by_group_id[self._group_id] = gateways
        for connection in self._get_connections(self._group_id, CYCLE):
            self._send_attach(connection)

    def _send_attach(self, connection: Connection) -> None:
        binding = (self._group_id, self._group_id, self._substation)
        connection.send_request(wire.ATTACH, self._session_id, self._generation, [binding])
        connection.send_request(wire.PONG, self._session_id)

    def _handle_entry(self, entry: wire.ResultEntry) -> None:
        elapsed_us = self.get_elapsed_us(entry.tick)
        if entry.deadline_us and entry.tick > self._answered_tick:
            if entry.deadline_us != self._deadline_us:
                self._previous_deadline_us, self._deadline_change_tick = self._deadline_us, entry.tick
                for tick in self._changed_ticks:
                    if tick >= entry.tick:
                        self._cycles[tick].deadline_us = entry.deadline_us
                        asyncio.get_running_loop().call_soon(self._check_deadline, tick, self._cycles[tick])
            self._answered_tick, self._deadline_us = entry.tick, entry.deadline_us
        if elapsed_us < entry.deadline_us + COMPARISON_WINDOW_US:
            self._get_cycle(entry.tick, entry.handle)
        cycle = self._cycles.get(entry.tick)
        if not cycle or cycle.group_id != entry.handle:
            return
        first = cycle.entry or entry
        is_same_input = wire.is_same_input(first.input_digest, entry.input_digest)
        if not is_same_input or (first.output and entry.output not in (None, first.output)):
            cycle.conflict_count += 1
            if command := _get_command(entry):
                self._listener.handle_withheld_command(command, "duplicate")
        elif not cycle.get_output():
            cycle.entry = entry
            cycle.deadline_us = entry.deadline_us or cycle.deadline_us
            self._changed_ticks.add(entry.tick)
            if cycle.is_resolved():
                self._discard_unresolved_tick(entry.tick, cycle)
            if command := cycle.get_command():
                self._offer_command(command, cycle, elapsed_us)
            self._update_status(entry.tick, cycle)

    def _offer_command(self, command: Command, cycle: _Cycle, elapsed_us: int) -> None:
        is_accepted = cycle.sent_digest is not None and cycle.get_answer() == "accepted"
        is_early = elapsed_us < -cycle.deadline_us and not is_accepted
        cycle.is_command_on_time = not is_early and elapsed_us <= cycle.deadline_us and cycle.status != "late"
        if not cycle.is_command_on_time:
            self._listener.handle_withheld_command(command, "early" if is_early else "late")
        elif command.tick <= self._executed_tick:
            self._listener.handle_withheld_command(command, "out_of_order")
        else:
            # No command of an earlier tick can be executed after this one.
            if not self._has_sent_input and 0 <= self._executed_tick < command.tick - self._fail_safe_miss_count:
                self._fail_safe.set_miss_count(self._fail_safe_miss_count)
            self._executed_tick = command.tick
            self._listener.execute_command(command)
            if not self._has_sent_input:
                self._fail_safe.set_miss_count(0)

    def _check_deadline(self, tick: int, cycle: _Cycle) -> None:
        self._update_status(tick, cycle)
        if not cycle.status and cycle.sent_digest is not None:
            delay_s = (cycle.deadline_us - self.get_elapsed_us(tick)) / 1e6
            asyncio.get_running_loop().call_later(delay_s, self._check_deadline, tick, cycle)

    def _update_status(self, tick: int, cycle: _Cycle) -> None:
        if cycle.status or cycle.sent_digest is None:
            return
        output = cycle.get_output()
        if cycle.get_answer() == "refused":
            cycle.status = "refused"
        elif output and output.kind == wire.FAILED:
            cycle.status = "failed"
        elif cycle.is_command_on_time:
            cycle.status = "on_time"
        elif self.get_elapsed_us(tick) > cycle.deadline_us:
            cycle.status = "late"
        else:
            return
        if cycle.status in ("late", "refused") and cycle.group_id is not None:
            self._unreported_late_count += 1
        if not cycle.is_resolved():
            self._unresolved_ticks.setdefault((cycle.group_id, tick // MAX_TICKS_PER_READ), set()).add(tick)
        self._listener.handle_status(tick, cycle.status)
        self._fail_safe.add_status(tick, cycle.status == "on_time")

    def _report_late_cycles(self, group_id: int | None, count: int) -> None:
        for connection in self._get_connections(group_id, CYCLE):
            connection.send_request(wire.REPORT_LATE, self._session_id, [group_id] * count)

    def _get_cycle(self, tick: int, group_id: int | None) -> _Cycle:
        if tick not in self._cycles:
            self._cycles[tick] = _Cycle(group_id, self._deadline_us)
        self._changed_ticks.add(tick)
        return self._cycles[tick]

    def _report_results(self) -> None:
        """Report the final cycles, without scanning the backlog of a long outage."""
        for tick in sorted(self._changed_ticks):
            cycle = self._cycles[tick]
            if self.get_elapsed_us(tick) - cycle.deadline_us > COMPARISON_WINDOW_US:
                self._changed_ticks.remove(tick)
                if cycle.is_resolved():
                    self._finish_cycle(tick)
        while self._cycles and self.get_elapsed_us(tick := next(iter(self._cycles))) > RESOLUTION_TIMEOUT_US:
            self._finish_cycle(tick)

    def _finish_cycle(self, tick: int) -> None:
        cycle = self._cycles.pop(tick)
        self._changed_ticks.discard(tick)
        if cycle.sent_digest is not None:
            self._update_status(tick, cycle)
            self._discard_unresolved_tick(tick, cycle)
            self._listener.handle_result(
                CycleResult(tick, cycle.get_answer(), cycle.status, cycle.get_command(), cycle.conflict_count)
            )

    def _discard_unresolved_tick(self, tick: int, cycle: _Cycle) -> None:
        key = cycle.group_id, tick // MAX_TICKS_PER_READ
        if ticks := self._unresolved_ticks.get(key):
            ticks.discard(tick)
            if not ticks:
                del self._unresolved_ticks[key]

    def _request_unresolved_cycles(self) -> None:
        """Ask one gateway for one range. The ranges rotate, so no tick that the gateways lack blocks the others."""
        if self._unresolved_ticks:
            key, ticks = next(iter(self._unresolved_ticks.items()))
            self._unresolved_ticks.move_to_end(key)
            group_id = key[0]
            if connections := self._get_connections(group_id, BULK):
                random.choice(connections).send_request(
                    wire.READ_CYCLES, self._session_id, min(ticks), max(ticks) + 1, [(group_id, group_id, self._substation)]
                )
