"""A generated transmission grid of the size of the IEEE 118-bus case, and its operating point. Values are per unit."""

import cmath
import math
from typing import NamedTuple

BUS_COUNT = 118
BUSES = range(1, BUS_COUNT + 1)
BUSES_PER_ROW = 10
# Power flows from the first bus to the last, where the scheme can shed load.
SOURCE_BUS, LOAD_BUS = 1, BUS_COUNT


class Line(NamedTuple):
    """`number` is its row in the case, from 1."""

    number: int
    from_bus: int
    to_bus: int
    impedance: complex

    def compute_current(self, voltages: dict[int, complex]) -> complex:
        """Return the current into the line at `from_bus`."""
        return (voltages[self.from_bus] - voltages[self.to_bus]) / self.impedance


def _list_lines() -> list[Line]:
    """Join each bus to the next in its row, and most to the one in the next row."""
    ends = [(bus, bus + 1) for bus in BUSES if bus % BUSES_PER_ROW and bus < BUS_COUNT]
    ends += [(bus, bus + BUSES_PER_ROW) for bus in BUSES[:-BUSES_PER_ROW] if bus % BUSES_PER_ROW not in (3, 5, 7)]
    return [Line(index + 1, *buses, complex(0.01, 0.05 + 0.01 * (index % 5))) for index, buses in enumerate(ends)]


LINES = _list_lines()


def list_measured_lines(bus: int) -> list[Line]:
    return [line for line in LINES if line.from_bus == bus]


def compute_nominal_voltages() -> dict[int, complex]:
    voltages = {}
    for bus in BUSES:
        row, column = divmod(bus - 1, BUSES_PER_ROW)
        voltages[bus] = cmath.rect(1.02 - 0.002 * row, math.radians(-1.5 * row - 0.5 * column))
    return voltages


def format_case() -> str:
    """Return the parts of a MATPOWER case that an estimator reads."""
    buses = "; ".join(map(str, BUSES))
    branches = "; ".join(
        f"{line.from_bus} {line.to_bus} {line.impedance.real} {line.impedance.imag:.2f} 0 0 0 0 0 0 1" for line in LINES
    )
    return f"mpc.bus = [{buses}]; mpc.branch = [{branches}];"
