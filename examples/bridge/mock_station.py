#!/usr/bin/python3
"""A feeder with a breaker, as a Modbus TCP server on loopback. It needs Debian's python3-pymodbus.

Each line of standard input sets the voltage in volts. Each write of the trip coil is printed.
"""

import argparse
import asyncio
import sys

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import ModbusTcpServer

NOMINAL_VOLTS = 20_000
VOLTAGE_ADDRESS = 1
OPENING_TIME_S = 0.06


class TripCoil(ModbusSequentialDataBlock):
    def __init__(self, breaker: ModbusSequentialDataBlock, is_stuck: bool) -> None:
        super().__init__(0, [False])
        self.breaker = breaker
        self.is_stuck = is_stuck

    def setValues(self, address: int, values: list[bool]) -> None:
        print("trip coil written", flush=True)
        if values[0] and not self.is_stuck:
            asyncio.get_running_loop().call_later(OPENING_TIME_S, self.breaker.setValues, 0, [False])


async def serve_station(port: int, is_stuck: bool) -> None:
    breaker = ModbusSequentialDataBlock(0, [True])
    registers = ModbusSequentialDataBlock(0, [0, NOMINAL_VOLTS])
    device = ModbusSlaveContext(di=breaker, co=TripCoil(breaker, is_stuck), ir=registers, zero_mode=True)
    server = ModbusTcpServer(ModbusServerContext(device), address=("127.0.0.1", port), allow_reuse_address=True)
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print("listening on port", server.server.sockets[0].getsockname()[1], flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        if line.strip().isdecimal() and int(line) <= 0xFFFF:
            registers.setValues(VOLTAGE_ADDRESS, [int(line)])
        else:
            print("expected volts from 0 to 65535", file=sys.stderr)
    serving.cancel()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=5020)
    parser.add_argument("--stuck", action="store_true", help="the breaker does not open")
    arguments = parser.parse_args()
    asyncio.run(serve_station(arguments.port, arguments.stuck))
