#!/usr/bin/env python3
"""Write the pilot's network, its upgrade and the bridges' point list to a directory."""

import argparse
import json
from pathlib import Path

import grid

AREA_BUS_COUNT = 40
SCHEME_JAR = Path(__file__).resolve().parent / "angle-scheme.jar"


def create_component(name: str, type_name: str, inputs: list[str], params: dict, **keys: object) -> dict:
    return {"name": name, "type": type_name, "version": "1", "inputs": inputs, "wcet_us": 40, "params": params} | keys


def create_protection(bus: int) -> list[dict]:
    """The station's row has its voltage, then the current of each measured line."""
    phasor_count = 1 + len(grid.list_measured_lines(bus))
    stages = [f"under-voltage-{bus}"] + (["scheme"] if bus == grid.LOAD_BUS else [])
    columns = {"columns": list(range(0, 2 * phasor_count, 2)), "bases": [1] * phasor_count}
    return [
        create_component(f"phasors-{bus}", "phasor-aggregator", [f"bus-{bus}"], columns),
        create_component(stages[0], "under-voltage", [f"phasors-{bus}"], {"phasors": [0], "threshold_pu": 0.8, "delay_ticks": 4}),
        create_component(f"breaker-{bus}", "breaker-dispatcher", stages, {"reset_signal": f"reset-{bus}"}, delayed_inputs=[f"reset-{bus}"]),
    ]


def create_network(arguments: argparse.Namespace, estimator_type: str) -> dict:
    measurements = [" ".join([f"V{bus}"] + [f"F{line.number}" for line in grid.list_measured_lines(bus)]) for bus in grid.BUSES]
    estimator = create_component(
        "estimator",
        estimator_type,
        [f"phasors-{bus}" for bus in grid.BUSES],
        {"case": grid.format_case(), "measurements": measurements},
        wcet_us=100_000,
        period_ticks=arguments.rate_hz,
    )
    scheme = create_component(
        "scheme",
        "angle-scheme",
        [f"phasors-{grid.LOAD_BUS}"],
        {"from_phasor": grid.SOURCE_BUS - 1, "to_phasor": grid.LOAD_BUS - 1, "max_age_ticks": 30 * arguments.rate_hz},
        artifact=str(arguments.scheme_jar.resolve()),
        delayed_inputs=["estimator", "angle-limit", "outage-angle"],
    )
    return {
        "rate_hz": arguments.rate_hz,
        "deadline_ms": arguments.deadline_ms,
        "input_wait_ms": 800 / arguments.rate_hz,
        "substations": [
            {"name": f"bus-{bus}", "command_from": f"breaker-{bus}", "group": f"area-{1 + (bus - 1) // AREA_BUS_COUNT}"}
            for bus in grid.BUSES
        ],
        "signals": [
            {"name": "angle-limit", "min": 5, "max": 90, "senders": ["desk"]},
            {"name": "outage-angle", "min": 0, "max": 90, "senders": ["model"]},
            *({"name": f"reset-{bus}", "type": "event", "senders": ["desk"]} for bus in grid.BUSES),
        ],
        "components": [estimator, scheme, *(component for bus in grid.BUSES for component in create_protection(bus))],
    }


def create_station(arguments: argparse.Namespace, bus: int) -> dict:
    phasors = ["voltage"] + [f"line-{line.number}" for line in grid.list_measured_lines(bus)]
    names = [f"{phasor}-{part}" for phasor in phasors for part in ("angle", "magnitude")] + ["breaker"]
    # A dispatcher's command is 2 while the breaker must be open.
    trip = {"name": "trip", "when": 2, "table": "coil", "address": 0, "write": 1, "feedback": "breaker", "expect": 0, "catch_up": True}
    return {
        "name": f"bus-{bus}",
        "protocol": "modbus",
        "host": "127.0.0.1",
        "port": arguments.port,
        "address": bus,
        "poll_ms": arguments.poll_ms,
        "timeout_ms": arguments.timeout_ms,
        "measurements": [
            {"name": name, "table": "input_register", "address": 2 * index, "type": "float"} for index, name in enumerate(names)
        ],
        "commands": [trip | {"feedback_timeout_ms": arguments.timeout_ms + 2 * arguments.poll_ms}],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scheme-jar", type=Path, default=SCHEME_JAR)
    parser.add_argument("--port", type=int, default=5020, help="of the mock stations")
    parser.add_argument("--rate-hz", type=int, default=20)
    parser.add_argument("--deadline-ms", type=int, default=100)
    parser.add_argument("--poll-ms", type=int, default=250)
    parser.add_argument("--timeout-ms", type=int, default=1000, help="of a station's response")
    arguments = parser.parse_args()
    contents = {
        "network.json": create_network(arguments, "state-estimator"),
        "upgrade.json": create_network(arguments, "state-estimator-2"),
        "points.json": {"rate_hz": arguments.rate_hz, "stations": [create_station(arguments, bus) for bus in grid.BUSES]},
    }
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for name, content in contents.items():
        (arguments.output_directory / name).write_text(json.dumps(content, indent=1))


if __name__ == "__main__":
    main()
