#!/usr/bin/env python3
"""Time signals and subscriptions on a local cluster under the rig's load, and print one line for each phase.

Each substation has three components in a chain, and a reset signal. One monitor per region reads the signals that are sent,
and commands nothing, so the rig can still verify every command.
"""

import argparse
import asyncio
import csv
import json
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients" / "python"))
from bumpless import Cluster, Output, SignalClient, SignalError, Subscription

CLUSTER_SIZE = {"managers": 3, "gateways": 3, "workers": 6}
RATE_HZ = 20
SUBSTATIONS_PER_REGION = 59
WARMUP_S = 25
PHASE_S = 8
PHASE_COUNT = 7


def create_probe(name: str, source: str, *signals: str) -> dict:
    return {"name": name, "type": "probe", "version": "1", "inputs": [source], "delayed_inputs": signals, "wcet_us": 5}


def write_scenario(directory: Path, region_count: int) -> Path:
    substations, components, signals = [], [], [{"name": "global"}]
    for index in range(region_count * SUBSTATIONS_PER_REGION):
        region, offset = divmod(index, SUBSTATIONS_PER_REGION)
        substations.append({"name": f"bus-{index}", "command_from": f"breaker-{index}", "group": f"region-{region}"})
        signals.append({"name": f"reset-{index}", "type": "event"})
        components.append(create_probe(f"phasors-{index}", f"bus-{index}"))
        components.append(create_probe(f"stage-{index}", f"phasors-{index}"))
        components.append(create_probe(f"breaker-{index}", f"stage-{index}", f"reset-{index}"))
        if offset == 0:
            signals.append({"name": f"limit-{region}"})
            components.append(create_probe(f"monitor-{region}", f"bus-{index}", f"limit-{region}", "global"))
    timing = {"rate_hz": RATE_HZ, "deadline_ms": 100, "input_wait_ms": 40}
    (directory / "network.json").write_text(json.dumps(timing | {"substations": substations, "signals": signals, "components": components}))
    scenario = {
        "cluster": CLUSTER_SIZE,
        "network": "network.json",
        "warmup_s": WARMUP_S,
        "duration_s": PHASE_COUNT * (PHASE_S + 2),
    }
    (directory / "scenario.json").write_text(json.dumps(scenario))
    return directory / "scenario.json"


def format_durations(durations_s: list[float]) -> str:
    ordered = sorted(durations_s)
    median, p99, maximum = (1000 * ordered[int(share * (len(ordered) - 1))] for share in (0.5, 0.99, 1))
    return f"n={len(ordered)} median={median:.0f} p99={p99:.0f} max={maximum:.0f} ms"


class ControlRoom:
    def __init__(self, cluster_directory: Path) -> None:
        self.cluster_directory = cluster_directory
        self.cluster = Cluster(cluster_directory, "administrator")

    def wait_for_network(self, rig: subprocess.Popen) -> None:
        while rig.poll() is None:
            try:
                SignalClient(self.cluster).send_signal("global", 0)
                return
            except SignalError:
                time.sleep(0.2)
        sys.exit("the rig has ended; see rig.log")

    def send_signals(self, names: list[str]) -> str:
        """Use one sender for each of `names`. Its pauses spread the requests over the phases of a tick."""

        def send_repeatedly(name: str) -> list[float]:
            client, durations_s, end_s = SignalClient(self.cluster), [], time.time() + PHASE_S
            client.send_signal(name, 0)
            while time.time() < end_s:
                time.sleep(len(durations_s) * 0.618 % 1 / RATE_HZ)
                start_s = time.time()
                client.send_signal(name, len(durations_s))
                durations_s.append(time.time() - start_s)
            return durations_s

        with ThreadPoolExecutor(len(names)) as senders:
            return format_durations(sum(senders.map(send_repeatedly, names), []))

    async def time_outputs(self, components: list[str]) -> str:
        delays_s, end_s = [], time.time() + PHASE_S
        async with Subscription(self.cluster, components) as events:
            async for event in events:
                if isinstance(event, Output) and time.time() > end_s - PHASE_S + 1:
                    delays_s.append(time.time() - event.unix_us / 1e6)
                if time.time() > end_s:
                    return format_durations(delays_s)

    def run_historian(self, components: list[str], is_paused: bool = False) -> str:
        output_file = self.cluster_directory.parent / "historian.jsonl"
        with output_file.open("w") as output:
            historian = subprocess.Popen([ROOT / "bumpless", "subscribe", *components, "--json", "-c", self.cluster_directory], stdout=output)
            for next_signal in (signal.SIGSTOP, signal.SIGCONT, signal.SIGTERM) if is_paused else (signal.SIGTERM,):
                time.sleep(PHASE_S / (3 if is_paused else 1))
                historian.send_signal(next_signal)
            historian.wait()
        events = [json.loads(line) for line in output_file.read_text().splitlines()[:-1]]
        lost_count = sum(event["end_tick"] - event["first_tick"] for event in events if event["event"] == "loss")
        return f"outputs={sum(event['event'] == 'output' for event in events)} lost={lost_count}"


def describe_cycles(latencies_us: Counter[float]) -> str:
    ordered = sorted(latencies_us.elements())
    missed_count = sum(latency_us > 100_000 for latency_us in ordered)
    return f"cycles p50={ordered[len(ordered) // 2] / 1000:.1f} p99={ordered[len(ordered) * 99 // 100] / 1000:.1f} ms missed={missed_count}"


def run_phases(directory: Path, region_count: int) -> None:
    history = directory / "history"
    command = [ROOT / "bumpless", "rig", "run", write_scenario(directory, region_count), "--output", history, "--attach", directory / "cluster"]
    with (directory / "rig.log").open("w") as log:
        rig = subprocess.Popen(command, stdout=log, stderr=log)
    room = ControlRoom(directory / "cluster")
    room.wait_for_network(rig)
    room.send_signals(["global"])
    time.sleep(WARMUP_S - PHASE_S)

    regions, buses = range(region_count), range(region_count * SUBSTATIONS_PER_REGION)
    breakers = [f"breaker-{bus}" for bus in buses]
    phases: dict[str, Callable[[], object]] = {
        "nothing": lambda: time.sleep(PHASE_S) or "",
        "one sender, all regions": lambda: room.send_signals(["global"]),
        "a sender per region": lambda: room.send_signals([f"limit-{region}" for region in regions]),
        "Python, the monitors": lambda: asyncio.run(room.time_outputs([f"monitor-{region}" for region in regions])),
        "historian, all breakers": lambda: room.run_historian(breakers),
        "the same, paused": lambda: room.run_historian(breakers, is_paused=True),
        "historian, everything": lambda: room.run_historian([f"{kind}-{bus}" for kind in ("phasors", "stage", "breaker") for bus in buses]),
    }
    results = []
    for name, run_phase in phases.items():
        first_tick = int(time.time() * RATE_HZ)
        results.append((name, run_phase(), range(first_tick, first_tick + PHASE_S * RATE_HZ), Counter()))
    print("exit code of the rig:", rig.wait())
    with (history / "cycles.csv").open() as cycles:
        for cycle in csv.DictReader(cycles):
            for _, _, ticks, latencies_us in results:
                if int(cycle["tick"]) in ticks:
                    latencies_us[float(cycle["received_us"] or "inf")] += 1
    for name, result, _, latencies_us in results:
        print(f"{name}: {result}; {describe_cycles(latencies_us)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--regions", type=int, default=20, help=f"of {SUBSTATIONS_PER_REGION} substations each")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    cluster_option = f"--cluster={arguments.output_directory / 'cluster'}"
    sizes = [f"--{role}={count}" for role, count in CLUSTER_SIZE.items()]
    subprocess.run([ROOT / "bumpless", "cluster", "start", cluster_option, *sizes], check=True, stdout=subprocess.DEVNULL)
    try:
        run_phases(arguments.output_directory, arguments.regions)
    finally:
        subprocess.run([ROOT / "bumpless", "cluster", "stop", cluster_option], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
