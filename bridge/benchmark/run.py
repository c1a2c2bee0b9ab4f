#!/usr/bin/env python3
"""Times two bridges on a local cluster, and counts the writes of each trip while faults occur.

Half of the stations use Modbus and half IEC 60870-5-104. The exit code is 1 unless each trip is written once.
"""

import argparse
import enum
import json
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from pathlib import Path

from stations import ANALOG_COUNT, BREAKER_ADDRESS, NOMINAL_VOLTS, is_modbus, run_stations

LAUNCHER = Path(__file__).resolve().parents[2] / "bumpless"
STATION_PROCESS_COUNT = 3
STATIONS_PER_REGION = 20
WARM_UP_S, MEASUREMENT_S, SETTLING_S = 20, 10, 14
PAUSE_S, STALL_S = 4, 1.5


class Fault(enum.Enum):
    NONE = "no fault"
    STALL = "all gateways paused"
    PAUSE = "active bridge paused"
    KILL = "active bridge killed"


def create_network(station_count: int) -> dict:
    components = []
    for first in range(0, station_count, STATIONS_PER_REGION):
        indexes = range(first, min(station_count, first + STATIONS_PER_REGION))
        count = len(indexes)
        components.append({"name": f"voltages-{first}", "type": "phasor-aggregator", "inputs": [f"rtu-{index}" for index in indexes],
                           "params": {"columns": [0] * count, "sources": list(range(count)), "bases": [NOMINAL_VOLTS] * count}})
        for index in indexes:
            components.append({"name": f"stage-{index}", "type": "under-voltage", "inputs": [f"voltages-{first}"],
                               "params": {"phasors": [index - first], "delay_ticks": 0}})
            components.append({"name": f"dispatcher-{index}", "type": "breaker-dispatcher", "inputs": [f"stage-{index}"]})
    return {"rate_hz": 20, "deadline_ms": 100, "input_wait_ms": 30, "replicas": 3,
            "substations": [{"name": f"rtu-{index}", "command_from": f"dispatcher-{index}"} for index in range(station_count)],
            "components": [component | {"version": "1", "wcet_us": 5} for component in components]}


def create_station(index: int, port: int) -> dict:
    if is_modbus(index):
        analogs = [{"table": "input_register", "address": address, "type": "uint16"} for address in range(ANALOG_COUNT)]
        breaker, trip = {"table": "discrete_input", "address": 0}, {"table": "coil", "address": 0, "write": 1}
    else:
        analogs = [{"address": 1 + address, "type": "scaled"} for address in range(ANALOG_COUNT)]
        breaker, trip = {"address": BREAKER_ADDRESS, "type": "double_point"}, {"address": 200, "type": "double_point", "write": 0}
    return {"name": f"rtu-{index}", "protocol": "modbus" if is_modbus(index) else "iec104", "host": "127.0.0.1", "port": port, "address": 1,
            "measurements": [point | {"name": f"value-{number}"} for number, point in enumerate(analogs)] + [breaker | {"name": "breaker"}],
            "commands": [trip | {"name": "trip", "when": 2, "feedback": "breaker", "expect": 0}]}


def run_command(directory: Path, *arguments: str | Path) -> str:
    command = [LAUNCHER, *arguments, "--cluster", directory / "cluster"]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class Bridge:
    def __init__(self, directory: Path, name: str, stack: ExitStack) -> None:
        self.name, self.report_file = name, directory / f"{name}.json"
        command = [LAUNCHER, "bridge", directory / "points.json", "--name", name, "--json", "--cluster", directory / "cluster"]
        with self.report_file.open("w") as reports, (directory / f"{name}.log").open("w") as log:
            self.process = subprocess.Popen(command, stdout=reports, stderr=log)
        stack.callback(self.process.kill)

    def read_active_count(self) -> int:
        return json.loads(self.report_file.read_text().splitlines()[-1])["active_count"]

    def read_usage(self) -> tuple[float, float]:
        """Returns the CPU time in seconds, and the resident memory in MiB."""
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20


def start_stations(station_count: int) -> list[Connection]:
    pipes = []
    for number in range(STATION_PROCESS_COUNT):
        pipe, child_pipe = multiprocessing.Pipe()
        indexes = list(range(station_count * number // STATION_PROCESS_COUNT, station_count * (number + 1) // STATION_PROCESS_COUNT))
        multiprocessing.Process(target=run_stations, args=(indexes, child_pipe), daemon=True).start()
        pipes.append(pipe)
    return pipes


def count_missed_cycles(directory: Path) -> int:
    return sum(region["missed_cycle_count"] for region in json.loads(run_command(directory, "status", "--json"))["regions"])


def measure_usage(directory: Path, bridges: list[Bridge]) -> None:
    missed_count = count_missed_cycles(directory)
    start_usages = [bridge.read_usage() for bridge in bridges]
    time.sleep(MEASUREMENT_S)
    for bridge, (start_cpu_s, _) in zip(bridges, start_usages):
        cpu_s, resident_mib = bridge.read_usage()
        print(f"{bridge.name}: serves {bridge.read_active_count()} stations, {(cpu_s - start_cpu_s) / MEASUREMENT_S:.2f} cores, {resident_mib:.0f} MiB")
    print(f"missed cycles in about {MEASUREMENT_S} s: {count_missed_cycles(directory) - missed_count}", flush=True)


def list_gateway_pids(directory: Path) -> list[int]:
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            arguments = (process / "cmdline").read_text().split("\0")
            if str(directory.resolve() / "cluster") in arguments and any(argument.startswith("gateway-") for argument in arguments):
                pids.append(int(process.name))
    assert pids, f"no gateway of {directory} runs"
    return pids


def pause_processes(pids: list[int], duration_s: float) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(duration_s)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def run_phase(directory: Path, indexes: list[int], fault: Fault, bridges: list[Bridge], pipes: list[Connection]) -> None:
    """Starts the sags of `indexes` within half a second of the fault."""
    missed_count = count_missed_cycles(directory)
    gateway_pids = list_gateway_pids(directory)
    active = max(bridges, key=Bridge.read_active_count).process
    fault_time_s = time.time() + 1
    sag_times_s = {index: fault_time_s + random.uniform(-0.5, 0.5) for index in indexes}
    for pipe in pipes:
        pipe.send(sag_times_s)
    time.sleep(max(0.0, fault_time_s - time.time()))
    match fault:
        case Fault.STALL:
            pause_processes(gateway_pids, STALL_S)
        case Fault.PAUSE:
            pause_processes([active.pid], PAUSE_S)
        case Fault.KILL:
            active.kill()
    time.sleep(SETTLING_S)
    active_counts = [bridge.read_active_count() for bridge in bridges if bridge.process.poll() is None]
    print(f"{fault.value}: {count_missed_cycles(directory) - missed_count} missed cycles; then the bridges serve {active_counts}", flush=True)


def print_writes(label: str, delays_by_station: list[list[float]]) -> None:
    counts = [len(delays) for delays in delays_by_station]
    first_ms = sorted(1000 * delays[0] for delays in delays_by_station if delays) or [float("nan")]
    print(f"{label}: {counts.count(1)} of {len(counts)} written once, {counts.count(0)} never;"
          f" ms from sag to write: p50 {first_ms[len(first_ms) // 2]:.0f}, p90 {first_ms[len(first_ms) * 9 // 10]:.0f}, max {first_ms[-1]:.0f}")


def run_benchmark(station_count: int, directory: Path, stack: ExitStack) -> bool:
    pipes = start_stations(station_count)
    ports = {index: port for pipe in pipes for index, port in pipe.recv().items()}
    stations = [create_station(index, ports[index]) for index in range(station_count)]
    (directory / "points.json").write_text(json.dumps({"rate_hz": 20, "stations": stations}))
    (directory / "network.json").write_text(json.dumps(create_network(station_count)))
    stack.callback(run_command, directory, "cluster", "stop")
    run_command(directory, "cluster", "start", "--managers=1", "--memory-mib=512")
    run_command(directory, "apply", directory / "network.json", "--allow-unproven")
    bridges = []
    for name in ("first", "second"):
        bridges.append(Bridge(directory, name, stack))
        time.sleep(WARM_UP_S)
    measure_usage(directory, bridges)
    indexes_by_fault = {fault: [index for index in range(station_count) if index // 2 % len(Fault) == number] for number, fault in enumerate(Fault)}
    for fault, indexes in indexes_by_fault.items():
        run_phase(directory, indexes, fault, bridges, pipes)
    delays = {}
    for pipe in pipes:
        pipe.send(None)
        delays |= pipe.recv()
    for fault, indexes in indexes_by_fault.items():
        print_writes(f"{fault.value}, Modbus", [delays[index] for index in indexes if is_modbus(index)])
        print_writes(f"{fault.value}, IEC 104", [delays[index] for index in indexes if not is_modbus(index)])
    return all(len(station_delays) == 1 for station_delays in delays.values())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stations", type=int, default=1200)
    parser.add_argument("--output", type=Path, help="an empty directory that keeps the logs")
    options = parser.parse_args()
    with ExitStack() as resources:
        output_directory = options.output or Path(resources.enter_context(tempfile.TemporaryDirectory()))
        output_directory.mkdir(parents=True, exist_ok=True)
        is_correct = run_benchmark(options.stations, output_directory, resources)
    sys.exit(0 if is_correct else 1)
