#!/usr/bin/python3
"""The stations of all buses, as one Modbus TCP server on loopback. It needs Debian's python3-pymodbus.

A line "BUS VOLTAGE" of standard input sets that bus's voltage in per unit. Each write of a trip coil is printed.
"""

import argparse
import asyncio
import cmath
import logging
import math
import struct
import sys

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import ModbusTcpServer

import grid

OPENING_TIME_S = 0.06


class Station(ModbusSequentialDataBlock):
    """The trip coil of one bus, and the registers with its measurements."""

    def __init__(self, bus: int, voltages: dict[int, complex]) -> None:
        super().__init__(0, [False])
        self.bus = bus
        self.voltages = voltages
        self.is_closed = True
        self.registers = ModbusSequentialDataBlock(0, self.compute_registers())

    def setValues(self, address: int, values: list[bool]) -> None:
        print(f"bus {self.bus}: trip coil written", flush=True)
        if values[0]:
            asyncio.get_running_loop().call_later(OPENING_TIME_S, self.open_breaker)

    def open_breaker(self) -> None:
        self.is_closed = False
        self.update_registers()

    def update_registers(self) -> None:
        self.registers.setValues(0, self.compute_registers())

    def compute_registers(self) -> list[int]:
        currents = [line.compute_current(self.voltages) for line in grid.list_measured_lines(self.bus)]
        values = [part for phasor in [self.voltages[self.bus], *currents] for part in (math.degrees(cmath.phase(phasor)), abs(phasor))]
        values.append(self.is_closed)
        return list(struct.unpack(f">{2 * len(values)}H", struct.pack(f">{len(values)}f", *values)))


async def serve_stations(port: int) -> None:
    voltages = grid.compute_nominal_voltages()
    stations = [Station(bus, voltages) for bus in grid.BUSES]
    devices = {station.bus: ModbusSlaveContext(co=station, ir=station.registers, zero_mode=True) for station in stations}
    server = ModbusTcpServer(
        ModbusServerContext(devices, single=False), address=("127.0.0.1", port), allow_reuse_address=True, backlog=2 * grid.BUS_COUNT
    )
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print("listening on port", server.server.sockets[0].getsockname()[1], flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        try:
            bus, magnitude = line.split()
            voltages[int(bus)] = cmath.rect(float(magnitude), cmath.phase(voltages[int(bus)]))
        except (KeyError, ValueError):
            print(f"expected a bus from 1 to {grid.BUS_COUNT} and a voltage, such as: 15 0.5", file=sys.stderr)
        for station in stations:
            station.update_registers()
    serving.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=5020)
    # pymodbus logs an error for each connection that a bridge closes.
    logging.disable(logging.ERROR)
    asyncio.run(serve_stations(parser.parse_args().port))
