#!/usr/bin/env python3
"""Print the voted outputs of components, and any loss or interruption, as lines of JSON."""

import argparse
import asyncio
import json

from bumpless import Cluster, Subscription


async def print_events(arguments: argparse.Namespace) -> None:
    cluster = Cluster(arguments.cluster, arguments.user)
    async with Subscription(cluster, arguments.components, every_ms=arguments.every_ms) as events:
        async for event in events:
            fields = {"event": type(event).__name__.lower()} | event._asdict()
            print(json.dumps(fields, default=bytes.hex), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("components", nargs="+", metavar="COMPONENT")
    parser.add_argument("--cluster", default="bumpless-cluster", help="directory with the cluster file and credentials")
    parser.add_argument("--user", default="administrator", help="the credential to use")
    parser.add_argument("--every-ms", type=int, default=0)
    asyncio.run(print_events(parser.parse_args()))


if __name__ == "__main__":
    main()
