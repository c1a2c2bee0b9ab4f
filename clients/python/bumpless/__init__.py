"""A bumpless substation client that uses only the standard library."""

from .client import Command, CycleResult, Listener, SubstationClient

__all__ = ["Command", "CycleResult", "Listener", "SubstationClient"]
