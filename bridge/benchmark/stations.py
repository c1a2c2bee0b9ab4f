"""Mock stations on loopback for the benchmark, each with a breaker and 20 analog values."""

import asyncio
import struct
import time
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

ANALOG_COUNT = 20
NOMINAL_VOLTS = 20_000
OPENING_TIME_S = 0.06
REPORT_INTERVAL_S = 0.1
BREAKER_ADDRESS = 100


@dataclass
class Station:
    volts: int = NOMINAL_VOLTS
    is_closed: bool = True
    sag_time_s: float | None = None
    write_delays_s: list[float] = field(default_factory=list)
    sessions: list["Iec104Session"] = field(default_factory=list)

    def list_analogs(self) -> list[int]:
        return [0, self.volts] + [7] * (ANALOG_COUNT - 2)

    def start_sag(self) -> None:
        self.volts, self.sag_time_s = NOMINAL_VOLTS // 2, time.time()
        self.report_values()

    def record_write(self) -> None:
        self.write_delays_s.append(time.time() - (self.sag_time_s or 0))
        asyncio.get_running_loop().call_later(OPENING_TIME_S, self.open_breaker)

    def open_breaker(self) -> None:
        self.is_closed = False
        self.report_values()

    def report_values(self) -> None:
        for session in self.sessions:
            session.send_values(cause=3)


class Session(asyncio.Protocol):
    def __init__(self, station: Station) -> None:
        self.station = station
        self.buffer = b""

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport


class ModbusSession(Session):
    def data_received(self, data: bytes) -> None:
        self.buffer += data
        while len(self.buffer) >= 12:
            request, self.buffer = self.buffer[:12], self.buffer[12:]
            if request[7] == 2:
                pdu = bytes([2, 1, self.station.is_closed])
            elif request[7] == 4:
                pdu = struct.pack(f">BB{ANALOG_COUNT}H", 4, 2 * ANALOG_COUNT, *self.station.list_analogs())
            else:
                self.station.record_write()
                pdu = request[7:]
            self.transport.write(request[:4] + struct.pack(">HB", 1 + len(pdu), request[6]) + pdu)


class Iec104Session(Session):
    sent_count = received_count = 0

    def connection_lost(self, _: Exception | None) -> None:
        if self in self.station.sessions:
            self.station.sessions.remove(self)

    def data_received(self, data: bytes) -> None:
        self.buffer += data
        while len(self.buffer) >= 2 and len(self.buffer) >= (size := 2 + self.buffer[1]):
            message, self.buffer = self.buffer[:size], self.buffer[size:]
            if message[2] in (0x07, 0x43):  # STARTDT and TESTFR
                self.transport.write(bytes([0x68, 4, 0x0B if message[2] == 0x07 else 0x83, 0, 0, 0]))
            elif message[2] % 2 == 0:
                self.received_count += 1
                self.answer_asdu(message[6:])

    def answer_asdu(self, asdu: bytes) -> None:
        self.send_asdu(asdu[:2] + bytes([asdu[2] + 1]) + asdu[3:])
        if asdu[0] == 100:
            self.send_values(cause=20)
            self.send_asdu(asdu[:2] + bytes([10]) + asdu[3:])
            if self not in self.station.sessions:
                self.station.sessions.append(self)
        elif asdu[9] < 0x80:
            self.station.record_write()

    def send_values(self, cause: int) -> None:
        values = b"".join(struct.pack("<hB", value, 0) for value in self.station.list_analogs())
        self.send_asdu(struct.pack("<BBHHHB", 11, 0x80 + ANALOG_COUNT, cause, 1, 1, 0) + values)
        self.send_asdu(struct.pack("<BBHHHBB", 3, 1, cause, 1, BREAKER_ADDRESS, 0, 1 + self.station.is_closed))

    def send_asdu(self, asdu: bytes) -> None:
        numbers = (2 * self.sent_count % 0x10000, 2 * self.received_count % 0x10000)
        self.transport.write(struct.pack("<BBHH", 0x68, 4 + len(asdu), *numbers) + asdu)
        self.sent_count += 1


def is_modbus(index: int) -> bool:
    return index % 2 == 0


async def serve_stations(indexes: list[int], pipe: Connection) -> None:
    """Sends the ports; then takes sag times by index, until None asks for the delays of all writes."""
    loop = asyncio.get_running_loop()
    stations = {index: Station() for index in indexes}
    ports = {}

    def report_periodically(station: Station) -> None:
        station.report_values()
        loop.call_later(REPORT_INTERVAL_S, report_periodically, station)

    for index, station in stations.items():
        session_type = ModbusSession if is_modbus(index) else Iec104Session
        server = await loop.create_server(lambda create=session_type, own=station: create(own), "127.0.0.1", 0)
        ports[index] = server.sockets[0].getsockname()[1]
        loop.call_later(index % 100 * REPORT_INTERVAL_S / 100, report_periodically, station)
    pipe.send(ports)
    while (sag_times_s := await asyncio.to_thread(pipe.recv)) is not None:
        for index in sag_times_s.keys() & stations.keys():
            loop.call_later(sag_times_s[index] - time.time(), stations[index].start_sag)
    pipe.send({index: station.write_delays_s for index, station in stations.items()})


def run_stations(indexes: list[int], pipe: Connection) -> None:
    asyncio.run(serve_stations(indexes, pipe))
