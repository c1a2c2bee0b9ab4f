"""Checks which files the client takes from gateways. OpenSSL signs them, as an independent implementation."""

import asyncio
import base64
import subprocess
import tempfile
import unittest
import zlib
from pathlib import Path
from unittest import mock

from bumpless import wire
from bumpless.cluster_file_store import CLUSTER_FILE_NAME, ClusterFileStore
from bumpless.connection import CYCLE, Connection
from bumpless.gateway_pool import GatewayPool


class SignedFileTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.directory = self.create_authority()
        self.store = ClusterFileStore(self.directory)

    def test_takes_each_newer_revision_and_keeps_it_for_a_restart(self) -> None:
        for revision, expected_revision in ((0, 0), (2, 2), (1, 2), (3, 3)):
            self.offer_file(self.sign_text(create_text({"gateway-0": revision}), self.directory))
            self.assertEqual(self.store.get_version(), (expected_revision, 0))

        restarted = ClusterFileStore(self.directory)
        restarted.load_copies()
        self.assertEqual(restarted.get_version(), (3, 0))

    def test_refuses_a_file_that_the_authority_has_not_signed(self) -> None:
        text = create_text({"gateway-0": 1})
        signed = self.sign_text(text, self.directory)
        contents = {
            "unsigned": text,
            "edited": signed.replace(b"port=7401", b"port=7402"),
            "truncated": signed[:-9],
            "foreign": self.sign_text(text, self.create_authority()),
            "zero": text + b"\nsignature=" + base64.b64encode(bytes.fromhex("3006020100020100")),
        }
        for name, content in contents.items():
            with self.subTest(name), self.assertLogs("bumpless", "WARNING"):
                self.offer_file(content)
                self.assertIsNone(self.store.cluster_file)

    def test_takes_a_file_that_it_cannot_store(self) -> None:
        (self.directory / "received").touch()
        with self.assertLogs("bumpless", "WARNING"):
            self.offer_file(self.sign_text(create_text({"gateway-0": 1}), self.directory))
        self.assertEqual(self.store.get_version(), (1, 0))

    async def test_connects_to_an_added_gateway_and_leaves_a_removed_one(self) -> None:
        events: asyncio.Queue[tuple[str, str]] = asyncio.Queue()

        async def receive_replies(connection: Connection, *_: object) -> None:
            events.put_nowait(("opened", connection.gateway))
            try:
                await asyncio.Event().wait()
            finally:
                events.put_nowait(("closed", connection.gateway))

        self.enterContext(mock.patch.object(Connection, "receive_replies", receive_replies))
        pool = GatewayPool({"old": ("old.test", 7400)}, mock.Mock(revoked_serials=set()), self.store)
        self.addCleanup(asyncio.create_task(pool.serve_forever(1, mock.Mock())).cancel)
        self.assertEqual([await events.get() for _ in range(2)], [("opened", "old")] * 2)

        content = self.sign_text(create_text({"added": 1}) + b"removed_nodes=old\n", self.directory)
        fields = wire.encode_value((zlib.compress(content), zlib.compress(b"")))
        pool.handle_files(pool.connections["old", CYCLE], wire.Reader(fields))

        self.assertCountEqual([await events.get() for _ in range(4)], [("closed", "old"), ("opened", "added")] * 2)

    async def test_tries_the_signed_and_the_given_address_in_turn(self) -> None:
        hosts = []

        async def refuse_connection(address: mock.Mock) -> None:
            hosts.append(address._host)
            raise ConnectionRefusedError

        self.enterContext(mock.patch("bumpless.address.Address.open_connection", refuse_connection))
        connection = Connection("gateway-0", ("given.test", 7400), CYCLE, mock.Mock())
        for _ in range(3):
            connection.set_signed_address(("signed.test", 7400))
            with self.assertRaises(ConnectionRefusedError):
                await connection._open_streams(1)

        self.assertEqual(hosts, ["signed.test", "given.test", "signed.test"])

    def create_authority(self) -> Path:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=authority"
        arguments = [*command.split(), "-keyout", "authority.key", "-out", "authority.pem"]
        subprocess.run(arguments, cwd=directory, capture_output=True, check=True)
        return directory

    def sign_text(self, text: bytes, authority_directory: Path) -> bytes:
        arguments = "openssl dgst -sha256 -sign authority.key".split()
        signature = subprocess.run(arguments, input=text, cwd=authority_directory, capture_output=True, check=True).stdout
        return text + b"\nsignature=" + base64.b64encode(signature) + b"\n"

    def offer_file(self, content: bytes) -> None:
        self.store.adopt_compressed_file(CLUSTER_FILE_NAME, "gateway-0", zlib.compress(content))


def create_text(revisions_by_gateway: dict[str, int]) -> bytes:
    lines = ["nodes=" + " ".join(revisions_by_gateway)]
    for name, revision in revisions_by_gateway.items():
        values = {"role": "gateway", "revision": revision, "host": f"{name}.test", "port": 7400 + revision}
        lines += [f"node.{name}.{key}={value}" for key, value in values.items()]
    return "\n".join([*lines, ""]).encode()
