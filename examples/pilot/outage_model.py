#!/usr/bin/env python3
"""A contingency analysis outside the cluster. It needs conda-forge's power-grid-model, and clients/python in PYTHONPATH.

For each state estimate, it runs one power flow per line outage. It sends the scheme the most by which an outage would widen
the angle between the source and the load, and prints that as a line of JSON.
"""

import argparse
import asyncio
import json
import sys

import numpy
from power_grid_model import LoadGenType, PowerGridModel, initialize_array
from power_grid_model.errors import PowerGridError

import grid
from bumpless import Cluster, Output, SignalClient, SignalError, Subscription

BASE_VOLTS = 138e3
BASE_WATTS = 100e6
# power-grid-model has one range of ids for all kinds. Those of nodes are the bus numbers.
FIRST_LINE_ID, FIRST_LOAD_ID, SOURCE_ID = 1000, 2000, 3000


def decode_voltages(payload: bytes) -> dict[int, complex] | None:
    """Read a phasors/1 payload. Return None unless every bus has a good estimate."""
    real, imaginary, quality = numpy.frombuffer(payload, "<f8")[2 : 2 + 3 * grid.BUS_COUNT].reshape(-1, 3).T
    return None if quality.any() else dict(zip(grid.BUSES, real + 1j * imaginary))


def create_array(kind: str, ids: list[int], **fields: object) -> numpy.ndarray:
    array = initialize_array("input", kind, len(ids))
    for name, values in ({"id": ids} | fields).items():
        array[name] = values
    return array


def create_model(voltages: dict[int, complex]) -> PowerGridModel:
    """Return the grid with the loads that explain `voltages`."""
    loads = dict.fromkeys(grid.BUSES, 0j)
    for line in grid.LINES:
        current = line.compute_current(voltages)
        loads[line.from_bus] -= voltages[line.from_bus] * current.conjugate() * BASE_WATTS
        loads[line.to_bus] += voltages[line.to_bus] * current.conjugate() * BASE_WATTS
    powers = numpy.array(list(loads.values()))
    numbers, from_buses, to_buses, impedances = map(numpy.array, zip(*grid.LINES))
    ohms = impedances * BASE_VOLTS**2 / BASE_WATTS
    buses = numpy.array(grid.BUSES)
    ends = {"from_node": from_buses, "to_node": to_buses, "from_status": 1, "to_status": 1}
    demands = {"type": LoadGenType.const_power, "p_specified": powers.real, "q_specified": powers.imag}
    return PowerGridModel(
        {
            "node": create_array("node", buses, u_rated=BASE_VOLTS),
            "line": create_array("line", FIRST_LINE_ID + numbers, r1=ohms.real, x1=ohms.imag, c1=0, tan1=0, **ends),
            "sym_load": create_array("sym_load", FIRST_LOAD_ID + buses, node=buses, status=1, **demands),
            "source": create_array("source", [SOURCE_ID], node=grid.SOURCE_BUS, status=1, u_ref=abs(voltages[grid.SOURCE_BUS]), sk=1e15),
        }
    )


def compute_outage_angle_deg(voltages: dict[int, complex]) -> float:
    model = create_model(voltages)
    outages = initialize_array("update", "line", (len(grid.LINES), 1))
    outages["id"][:, 0] = [FIRST_LINE_ID + line.number for line in grid.LINES]
    outages["from_status"] = outages["to_status"] = 0
    intact, outaged = (
        model.calculate_power_flow(update_data=update)["node"]["u_angle"] for update in (None, {"line": outages})
    )
    widening = (outaged - intact)[:, grid.SOURCE_BUS - 1] - (outaged - intact)[:, grid.LOAD_BUS - 1]
    return max(0.0, float(numpy.degrees(widening.max())))


def analyze_estimate(estimate: Output, signals: SignalClient) -> None:
    """After a failure, the scheme keeps the previous value, and raises an alarm once that is old."""
    if voltages := decode_voltages(estimate.payload):
        try:
            angle_deg = compute_outage_angle_deg(voltages)
            signals.send_signal("outage-angle", angle_deg, comment=f"from the estimate of tick {estimate.tick}")
            print(json.dumps({"tick": estimate.tick, "outage_angle_deg": angle_deg}), flush=True)
        except (PowerGridError, SignalError) as error:
            print(f"tick {estimate.tick}: {error}", file=sys.stderr)


async def follow_estimates(cluster: Cluster) -> None:
    signals = SignalClient(cluster)
    # With room for only one event, a slow analysis skips estimates instead of falling behind.
    async with Subscription(cluster, ["estimator"], capacity_bytes=1) as events:
        async for event in events:
            if isinstance(event, Output) and not event.has_failed:
                await asyncio.to_thread(analyze_estimate, event, signals)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", default="bumpless-cluster")
    asyncio.run(follow_estimates(Cluster(parser.parse_args().cluster, "model")))
