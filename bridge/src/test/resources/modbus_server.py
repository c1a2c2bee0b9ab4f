"""A pymodbus server whose values pymodbus encodes. It prints its port, and then each write, decoded."""

import asyncio
import sys

from pymodbus.constants import Endian
from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.payload import BinaryPayloadBuilder, BinaryPayloadDecoder
from pymodbus.server.async_io import ModbusTcpServer

WORD_ORDER = Endian.Little if sys.argv[1] == "true" else Endian.Big
UNIT = 7
DECODERS = {0: "decode_16bit_int", 2: "decode_32bit_float", 4: "decode_32bit_uint"}


class Coils(ModbusSequentialDataBlock):
    def setValues(self, address: int, values: list[bool]) -> None:
        print("coil", address, values[0], flush=True)
        super().setValues(address, values)


class Registers(ModbusSequentialDataBlock):
    def setValues(self, address: int, values: list[int]) -> None:
        decoder = BinaryPayloadDecoder.fromRegisters(values, Endian.Big, WORD_ORDER)
        print("register", address, getattr(decoder, DECODERS[address])(), flush=True)
        super().setValues(address, values)


async def serve() -> None:
    builder = BinaryPayloadBuilder(byteorder=Endian.Big, wordorder=WORD_ORDER)
    builder.add_16bit_int(-2)
    builder.add_16bit_uint(0x8004)
    builder.add_32bit_int(-70_000)
    builder.add_32bit_uint(4_000_000_000)
    builder.add_32bit_float(49.75)
    device = ModbusSlaveContext(
        co=Coils(0, [False] * 16),
        di=ModbusSequentialDataBlock(0, [index % 3 == 0 for index in range(2100)]),
        hr=Registers(0, [0] * 6),
        ir=ModbusSequentialDataBlock(0, builder.to_registers() + list(range(8, 300))),
        zero_mode=True,
    )
    server = ModbusTcpServer(ModbusServerContext({UNIT: device}, single=False), address=("127.0.0.1", 0))
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print(server.server.sockets[0].getsockname()[1], flush=True)
    await asyncio.to_thread(sys.stdin.read)
    serving.cancel()


asyncio.run(serve())
