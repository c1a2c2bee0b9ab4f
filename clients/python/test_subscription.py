"""Checks how a subscriber merges the entries of two gateways. `scripts/test PythonClientTest` runs it."""

import unittest
from unittest import mock

from bumpless import Loss, Output, Subscription, wire
from bumpless.subscription import EVENT_OVERHEAD_BYTES, MAX_NAME_BYTES_PER_REQUEST, _split_names


def create_output(tick: int) -> Output:
    return Output("relay", tick, 0, 1, False, "", b"")


class SubscriptionTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch("bumpless.subscription.Credential"))
        self.subscription = Subscription(mock.Mock(), ["relay"], capacity_bytes=3 * EVENT_OVERHEAD_BYTES)

    def receive_entry(self, first_tick: int, tick: int, kind: int = wire.PRESENT) -> None:
        entry = ("relay", first_tick, tick + 1, tick, 0, 1, kind, "", b"")
        self.subscription._handle_reply(mock.Mock(), wire.Reader(wire.encode_value((wire.REPLY, wire.OUTPUTS, [entry]))))

    async def read_events(self, count: int) -> list[Output | Loss]:
        events = [await anext(self.subscription) for _ in range(count)]
        self.assertFalse(self.subscription._events)
        return events

    async def test_delivers_one_of_two_copies(self) -> None:
        for tick in (5, 6, 5, 6, 7):
            self.receive_entry(tick, tick)
        self.assertEqual(await self.read_events(3), [create_output(tick) for tick in (5, 6, 7)])

    async def test_reports_no_loss_for_absent_outputs_that_one_gateway_covers(self) -> None:
        self.receive_entry(5, 5)
        self.receive_entry(9, 12, wire.ABSENT)
        self.receive_entry(6, 12, wire.ABSENT)
        self.receive_entry(13, 20)
        self.assertEqual(await self.read_events(2), [create_output(5), create_output(20)])

    async def test_reports_what_a_full_queue_has_dropped(self) -> None:
        for tick in range(5, 15):
            self.receive_entry(tick, tick)
        self.assertEqual(await self.read_events(3), [create_output(tick) for tick in (5, 6, 7)])
        self.receive_entry(15, 15)
        self.assertEqual(await self.read_events(2), [Loss("relay", 8, 15), create_output(15)])

    def test_splits_names_into_requests(self) -> None:
        names = [f"relay-{index}" for index in range(2000)]
        parts = _split_names(names)
        self.assertEqual(sum(parts, []), names)
        self.assertLessEqual(max(len(wire.encode_value(tuple(part))) for part in parts), MAX_NAME_BYTES_PER_REQUEST)
