"""Checks which commands the client hands to the application. `scripts/test PythonClientTest` runs it."""

import asyncio
import struct
import unittest
import zlib
from pathlib import Path
from unittest import mock

from bumpless import Listener, SubstationClient, wire
from bumpless.address import Address
from bumpless.connection import CYCLE, Connection
from bumpless.credential import Credential

RATE_HZ = 20
DEADLINE_US = 100_000
CURRENT_TICK = 1_000
GROUP_ID = 1
PAYLOAD = b"input"


class CredentialTest(unittest.TestCase):
    def test_keeps_the_serials_of_a_deleted_revocation_list(self) -> None:
        self.enterContext(mock.patch.object(Credential, "_create_context"))
        self.enterContext(mock.patch.object(Credential, "_read_files", side_effect=[[b"1"], [b"2"], [None]]))
        self.enterContext(mock.patch("bumpless.credential.parse_revoked_serials", side_effect=set))
        credential = Credential(Path())
        for _ in range(2):
            credential.reload_files()
            credential.adopt_candidate()
        self.assertEqual(credential.revoked_serials, set(b"12"))


class LocationTest(unittest.TestCase):
    def test_accepts_a_lower_version_only_after_most_gateways_have_reconnected_at_once(self) -> None:
        self.check_location_reset(removed_gateway_count=0)

    def test_counts_no_unreachable_gateway(self) -> None:
        self.check_location_reset(removed_gateway_count=3)

    def test_continues_after_its_group_has_moved_to_added_gateways(self) -> None:
        self.enterContext(mock.patch("bumpless.client.Credential"))
        client = SubstationClient("sub-1", {"gateway-0": ("", 0)}, Path(), Listener(), rate_hz=RATE_HZ, deadline_ms=100)
        locations = (wire.REPLY, wire.LOCATIONS, 1, [(GROUP_ID, ["added-0"], ["sub-1"])], [])

        client._handle_reply(client._connections["gateway-0", CYCLE], wire.Reader(wire.encode_value(locations)))

        self.assertEqual(client._group_id, GROUP_ID)

    def check_location_reset(self, removed_gateway_count: int) -> None:
        self.enterContext(mock.patch("bumpless.client.Credential"))
        gateways = {f"gateway-{index}": ("", 0) for index in range(3)}
        removed = {f"removed-{index}": ("", 0) for index in range(removed_gateway_count)}
        client = SubstationClient("sub-1", gateways | removed, Path(), Listener(), rate_hz=RATE_HZ, deadline_ms=100)
        connections = [client._connections[gateway, CYCLE] for gateway in gateways]

        def receive_reply(index: int, *fields: object) -> None:
            client._queried_connections.clear()
            client._handle_reply(connections[index], wire.Reader(wire.encode_value((wire.REPLY, *fields))))

        def reconnect_with_lower_version(index: int) -> None:
            connections[index].connection_count += 1
            receive_reply(index, wire.SESSION_STATUS, client._session_id, 0, 20, RATE_HZ)
            receive_reply(index, wire.LOCATIONS, 20, [(GROUP_ID, list(gateways), ["sub-1"])], [])

        for connection in connections:
            connection.connection_count = 1
            self.enterContext(mock.patch.object(connection, "is_open", return_value=True))
        receive_reply(0, wire.LOCATIONS, 50, [], ["sub-1"])
        reconnect_with_lower_version(0)
        receive_reply(2, wire.SESSION_STATUS, client._session_id, 0, 50, RATE_HZ)
        reconnect_with_lower_version(1)
        self.assertIsNone(client._group_id)

        reconnect_with_lower_version(2)
        self.assertEqual(client._group_id, GROUP_ID)


class AddressTest(unittest.IsolatedAsyncioTestCase):
    async def test_connects_to_the_last_address_while_dns_fails_or_is_silent(self) -> None:
        lookup = self.enterContext(mock.patch.object(asyncio.get_running_loop(), "getaddrinfo"))
        connect = self.enterContext(mock.patch("asyncio.open_connection"))
        address = Address("gateway.test", 7400)
        lookup.side_effect = OSError("no such name")
        with self.assertRaisesRegex(OSError, "no such name"):
            await address.open_connection()

        async def wait_forever(*_: object, **__: object) -> None:
            await asyncio.Event().wait()

        for behavior in ([[(0, 0, 0, "", ("127.0.0.2", 7400))]], OSError("no server"), wait_forever):
            lookup.side_effect = behavior
            await address.open_connection()

        self.assertEqual(connect.call_args_list, [mock.call("127.0.0.2", 7400)] * 3)


class ConnectionTest(unittest.IsolatedAsyncioTestCase):
    async def test_drops_no_request_while_it_adopts_new_credential_files(self) -> None:
        writers, handshakes = [], asyncio.Queue()

        async def open_connection(*_: object) -> tuple[asyncio.StreamReader, mock.Mock]:
            reader, writer = asyncio.StreamReader(), mock.Mock()
            writer.transport.get_write_buffer_size.return_value = 0
            writer.transport.abort.side_effect = reader.feed_eof
            writers.append(writer)
            return reader, writer

        async def exchange_hellos(_reader: object, writer: mock.Mock, _instance_id: int, context: object) -> None:
            writer.get_extra_info.return_value = context
            await handshakes.get()

        async def send_requests() -> None:
            for _ in range(10):
                await asyncio.sleep(0)
                connection.send_request(wire.HEARTBEAT, 1)

        credential = mock.Mock(context="old")
        connection = Connection("gateway-0", ("host", 1), CYCLE, credential)
        self.enterContext(mock.patch.object(Address, "open_connection", open_connection))
        self.enterContext(mock.patch.object(connection, "_exchange_hellos", exchange_hellos))
        handshakes.put_nowait(None)
        self.addCleanup(asyncio.create_task(connection.receive_replies(1, mock.Mock())).cancel)
        await send_requests()

        credential.context = "new"
        self.assertTrue(connection.replace_if_outdated(1))
        await send_requests()
        writers[0].transport.abort.assert_not_called()
        handshakes.put_nowait(None)
        await send_requests()

        self.assertEqual([writer.write.call_count for writer in writers], [20, 10])
        self.assertEqual([writer.transport.abort.called for writer in writers], [True, False])
        self.assertFalse(connection.replace_if_outdated(1))


class CommandDeliveryTest(unittest.IsolatedAsyncioTestCase):
    """The clock stands at the start of CURRENT_TICK, and the deadline is two ticks."""

    def setUp(self) -> None:
        self.enterContext(mock.patch("bumpless.client.Credential"))
        self.enterContext(mock.patch("time.time_ns", return_value=CURRENT_TICK * 10**9 // RATE_HZ))
        self.listener = mock.create_autospec(Listener, instance=True)
        self.client = SubstationClient("sub-1", {}, Path(), self.listener, rate_hz=RATE_HZ, deadline_ms=100)
        self.receive_reply(wire.LOCATIONS, 1, [(GROUP_ID, [], ["sub-1"])], [])

    async def test_withholds_an_early_command_without_blocking_earlier_ticks(self) -> None:
        for tick in (CURRENT_TICK + 3, CURRENT_TICK, CURRENT_TICK + 2):
            self.receive_command(tick)
        self.assertEqual(self.get_executed_ticks(), [CURRENT_TICK, CURRENT_TICK + 2])

    async def test_withholds_an_early_command_whose_input_was_refused(self) -> None:
        self.client.send_input(CURRENT_TICK + 3, PAYLOAD)
        self.receive_command(CURRENT_TICK + 3)
        self.assertEqual(self.get_executed_ticks(), [])
        self.listener.handle_status.assert_called_once_with(CURRENT_TICK + 3, "refused")

    async def test_executes_an_early_command_whose_input_was_accepted(self) -> None:
        self.client.send_input(CURRENT_TICK + 3, PAYLOAD)
        self.receive_command(CURRENT_TICK + 3, wire.compute_input_digest(PAYLOAD))
        self.assertEqual(self.get_executed_ticks(), [CURRENT_TICK + 3])

    async def test_withholds_late_repeated_and_reordered_commands(self) -> None:
        for tick in (CURRENT_TICK - 3, CURRENT_TICK, CURRENT_TICK, CURRENT_TICK - 1):
            self.receive_command(tick)
        self.assertEqual(self.get_executed_ticks(), [CURRENT_TICK])

    async def test_client_that_only_receives_enters_fail_safe_once_when_commands_stop(self) -> None:
        self.addCleanup(asyncio.create_task(self.client.serve_forever()).cancel)
        self.receive_command(CURRENT_TICK)
        for elapsed_tick_count, expected_count in ((5, 0), (6, 1), (20, 1)):
            with mock.patch("time.time_ns", return_value=(CURRENT_TICK + elapsed_tick_count) * 10**9 // RATE_HZ):
                for _ in range(3):
                    await asyncio.sleep(0.5 / RATE_HZ)
            self.assertEqual(self.listener.enter_fail_safe.call_count, expected_count)

    async def test_client_that_only_receives_waits_for_the_ticks_before_a_shorter_deadline(self) -> None:
        self.addCleanup(asyncio.create_task(self.client.serve_forever()).cancel)
        output = wire.Output(wire.PRESENT, epoch=1, provenance=0, payload=b"open")
        self.client._handle_entry(wire.ResultEntry(GROUP_ID, CURRENT_TICK, 20 * DEADLINE_US, None, output))
        self.client._handle_entry(wire.ResultEntry(GROUP_ID, CURRENT_TICK + 10, DEADLINE_US, None, None))
        for elapsed_tick_count, expected_count in ((43, 0), (44, 1)):
            self.set_clock(CURRENT_TICK + elapsed_tick_count)
            for _ in range(3):
                await asyncio.sleep(0.5 / RATE_HZ)
            self.assertEqual(self.listener.enter_fail_safe.call_count, expected_count)

    async def test_client_that_only_receives_counts_a_gap_that_ends_before_its_deadline(self) -> None:
        for tick, expected_count in ((CURRENT_TICK, 0), (CURRENT_TICK + 3, 0), (CURRENT_TICK + 7, 1)):
            with mock.patch("time.time_ns", return_value=tick * 10**9 // RATE_HZ):
                self.receive_command(tick)
            self.assertEqual(self.listener.enter_fail_safe.call_count, expected_count)
        self.listener.leave_fail_safe.assert_called_once()

    async def test_answers_a_ping_with_a_pong(self) -> None:
        connection = mock.Mock()
        self.client._handle_reply(connection, wire.Reader(wire.encode_value((wire.REPLY, wire.PING, 0))))
        connection.send_request.assert_called_once_with(wire.PONG, self.client._session_id)

    async def test_attaches_once_for_a_burst_of_session_statuses(self) -> None:
        connection = mock.Mock()
        status = wire.encode_value((wire.REPLY, wire.SESSION_STATUS, self.client._session_id, 0, 1, RATE_HZ))
        with mock.patch.object(self.client, "_get_connections", return_value=[connection]):
            for _ in range(100):
                self.client._handle_reply(connection, wire.Reader(status))
        self.assertEqual([call.args[0] for call in connection.send_request.call_args_list], [wire.ATTACH, wire.PONG])

    async def test_reports_each_withheld_command(self) -> None:
        for tick in (CURRENT_TICK - 3, CURRENT_TICK + 3, CURRENT_TICK, CURRENT_TICK - 1):
            self.receive_command(tick)
        self.receive_command(CURRENT_TICK, wire.compute_input_digest(PAYLOAD))
        reasons = [call.args[1] for call in self.listener.handle_withheld_command.call_args_list]
        self.assertEqual(reasons, ["late", "early", "out_of_order", "duplicate"])

    async def test_counts_misses_that_are_reported_after_a_later_on_time_cycle(self) -> None:
        self.receive_answers(4, accepted_first=[3], refused=[0, 1, 2], accepted_last=[])
        self.listener.enter_fail_safe.assert_called_once()
        self.listener.leave_fail_safe.assert_called_once()

    async def test_refusals_around_open_cycles_are_not_consecutive(self) -> None:
        self.receive_answers(5, accepted_first=[], refused=[0, 2, 4], accepted_last=[1, 3])
        self.listener.enter_fail_safe.assert_not_called()

    async def test_longer_deadline_applies_to_later_open_cycles(self) -> None:
        self.client.send_input(CURRENT_TICK + 1, PAYLOAD)
        self.client._handle_entry(wire.ResultEntry(GROUP_ID, CURRENT_TICK, 5 * DEADLINE_US, None, None))
        self.set_clock(CURRENT_TICK + 5)
        self.client._check_deadline(CURRENT_TICK + 1, self.client._cycles[CURRENT_TICK + 1])
        self.listener.handle_status.assert_not_called()

    async def test_refuses_a_second_input_after_the_result(self) -> None:
        self.receive_answers(1, accepted_first=[0], refused=[], accepted_last=[])
        self.set_clock(CURRENT_TICK + 100)
        self.client._report_results()
        self.listener.handle_result.assert_called_once()
        self.assertRaises(ValueError, self.client.send_input, CURRENT_TICK, PAYLOAD)

    async def test_sweep_does_not_visit_the_backlog_of_an_outage(self) -> None:
        for tick in range(900):
            self.client.send_input(tick, PAYLOAD)
        self.client._report_results()
        self.receive_command(500)
        with mock.patch.object(self.client, "get_elapsed_us", wraps=self.client.get_elapsed_us) as get_elapsed_us:
            self.client._report_results()
        self.assertLess(get_elapsed_us.call_count, 5)
        self.listener.handle_result.assert_called_once()

    async def test_listener_exception_ends_the_client_and_skips_no_fail_safe(self) -> None:
        self.listener.handle_status.side_effect = OSError("disk full")
        self.receive_answers(3, accepted_first=[], refused=[0, 1, 2], accepted_last=[])
        self.listener.enter_fail_safe.assert_called_once()
        with self.assertRaises(ExceptionGroup) as raised:
            await self.client.serve_forever()
        self.assertIsInstance(raised.exception.exceptions[0], OSError)

    async def test_refuses_an_input_if_another_payload_with_its_crc_was_sealed(self) -> None:
        sent, other = (reading + struct.pack("<I", zlib.crc32(reading)) for reading in (b"1", b"2"))
        for tick, sealed in enumerate((sent, other), CURRENT_TICK):
            self.client.send_input(tick, sent)
            flags = wire.HAS_INPUT | wire.HAS_COMMAND | wire.FAILED << 2 | wire.HAS_HASH
            entry = struct.pack("<iqIBII8sqq", GROUP_ID, tick, DEADLINE_US, flags, *wire.compute_input_digest(sealed), 1, 0)
            self.receive_reply(wire.RESULTS, self.client._session_id, entry)
        self.assertEqual([call.args[1] for call in self.listener.handle_status.call_args_list], ["failed", "refused"])

    async def test_accepts_an_input_whose_result_has_no_hash(self) -> None:
        self.client.send_input(CURRENT_TICK, PAYLOAD)
        self.receive_command(CURRENT_TICK, wire.compute_input_digest(PAYLOAD)._replace(payload_hash=None))
        self.listener.handle_status.assert_called_once_with(CURRENT_TICK, "on_time")

    async def test_reports_the_cycles_of_an_outage_once_it_is_attached_again(self) -> None:
        connection = mock.Mock(gateway="gateway-0")
        self.enterContext(mock.patch.object(self.client, "_get_connections", return_value=[connection]))
        self.receive_answers(150, accepted_first=[], refused=list(range(150)), accepted_last=[])
        self.assertNotIn(wire.REPORT_LATE, [call.args[0] for call in connection.send_request.call_args_list])

        for _ in range(3):
            status = (wire.REPLY, wire.SESSION_STATUS, self.client._session_id, self.client._generation, 1, RATE_HZ)
            self.client._handle_reply(connection, wire.Reader(wire.encode_value(status)))

        reports = [call.args[2] for call in connection.send_request.call_args_list if call.args[0] == wire.REPORT_LATE]
        self.assertEqual(reports, [[GROUP_ID] * 100, [GROUP_ID] * 50])

    def set_clock(self, tick: int) -> None:
        self.enterContext(mock.patch("time.time_ns", return_value=tick * 10**9 // RATE_HZ))

    def receive_answers(self, count: int, accepted_first: list[int], refused: list[int], accepted_last: list[int]) -> None:
        """Send `count` inputs, and answer them in the given order of their indexes."""
        for index in range(count):
            self.client.send_input(CURRENT_TICK + index, PAYLOAD)
        for index in accepted_first + refused + accepted_last:
            self.receive_command(CURRENT_TICK + index, None if index in refused else wire.compute_input_digest(PAYLOAD))

    def receive_reply(self, tag: int, *fields: object) -> None:
        self.client._handle_reply(mock.Mock(), wire.Reader(wire.encode_value((wire.REPLY, tag, *fields))))

    def receive_command(self, tick: int, input_digest: wire.InputDigest | None = None) -> None:
        output = wire.Output(wire.PRESENT, epoch=1, provenance=0, payload=b"open")
        self.client._handle_entry(wire.ResultEntry(GROUP_ID, tick, DEADLINE_US, input_digest, output))

    def get_executed_ticks(self) -> list[int]:
        return [call.args[0].tick for call in self.listener.execute_command.call_args_list]
