"""Clients of a bumpless cluster that use only the standard library."""

from .client import Command, CycleResult, Listener, SubstationClient
from .cluster import Cluster
from .signals import SignalClient, SignalError
from .subscription import Interruption, Loss, Output, Subscription

__all__ = [
    "Cluster",
    "Command",
    "CycleResult",
    "Interruption",
    "Listener",
    "Loss",
    "Output",
    "SignalClient",
    "SignalError",
    "Subscription",
    "SubstationClient",
]
