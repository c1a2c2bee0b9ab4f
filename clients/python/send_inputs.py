#!/usr/bin/env python3
"""Send the tick number as a substation's input, and print each final result as a line of JSON."""

import argparse
import asyncio
import json
from pathlib import Path

from bumpless import Cluster, CycleResult, Listener, SubstationClient


class ResultPrinter(Listener):
    def __init__(self, expected_count: int) -> None:
        self.remaining_count = expected_count
        self.finished = asyncio.Event()

    def handle_result(self, result: CycleResult) -> None:
        command = result.command and {"epoch": result.command.epoch, "payload": result.command.payload.hex()}
        print(json.dumps(result._asdict() | {"command": command}), flush=True)
        self.remaining_count -= 1
        if self.remaining_count == 0:
            self.finished.set()


def parse_gateway(text: str) -> tuple[str, tuple[str, int]]:
    name, address = text.split("=")
    host, port = address.rsplit(":", 1)
    return name, (host, int(port))


def read_gateways(credential_directory: Path) -> dict[str, tuple[str, int]]:
    """Return the gateways of the cluster directory that has `credential_directory` in `credentials/`."""
    return Cluster(credential_directory.absolute().parent.parent, credential_directory.name).read_gateways()


async def send_inputs(arguments: argparse.Namespace) -> None:
    printer = ResultPrinter(arguments.ticks)
    client = SubstationClient(
        arguments.substation,
        dict(arguments.gateways) or read_gateways(arguments.credential),
        arguments.credential,
        printer,
        rate_hz=arguments.rate_hz,
        deadline_ms=arguments.deadline_ms,
    )
    async with asyncio.TaskGroup() as tasks:
        serving = tasks.create_task(client.serve_forever())
        await client.wait_until_attached()
        first_tick = client.get_current_tick() + 1
        for tick in range(first_tick, first_tick + arguments.ticks):
            await asyncio.sleep(-client.get_elapsed_us(tick) / 1e6)
            client.send_input(tick, tick.to_bytes(8, "little"))
        await printer.finished.wait()
        serving.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("substation")
    parser.add_argument("credential", type=Path, help="directory with key.pem, certificate.pem and authority.pem")
    parser.add_argument(
        "gateways",
        nargs="*",
        type=parse_gateway,
        metavar="NAME=HOST:PORT",
        help="default: the gateways of the cluster directory that has the credential",
    )
    parser.add_argument("--ticks", type=int, default=20)
    parser.add_argument("--rate-hz", type=int, default=20)
    parser.add_argument("--deadline-ms", type=float, default=100)
    arguments = parser.parse_args()
    if arguments.ticks < 1:
        parser.error(f"--ticks={arguments.ticks} is not positive")
    asyncio.run(send_inputs(arguments))


if __name__ == "__main__":
    main()
