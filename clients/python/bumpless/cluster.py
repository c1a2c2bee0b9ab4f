"""The addresses and credentials in a cluster directory."""

from __future__ import annotations

from pathlib import Path


class ClusterFile:
    """The content of `cluster.properties`."""

    def __init__(self, text: str) -> None:
        lines = (line.partition("=") for line in text.splitlines())
        self._values = {key.strip(): value.strip() for key, _, value in lines}
        self._nodes = self._values["nodes"].split()

    def get_addresses(self, role: str, port_key: str) -> dict[str, tuple[str, int]]:
        return {
            name: (self._values[f"node.{name}.host"], int(self._values[f"node.{name}.{port_key}"]))
            for name in self._nodes
            if self._values[f"node.{name}.role"] == role
        }

    def get_revision(self) -> int:
        return max(map(self.get_node_revision, self._nodes + self.list_removed_nodes()))

    def get_node_revision(self, name: str) -> int:
        """Return the revision that has added, replaced or removed the node, or 0."""
        return int(self._values.get(f"node.{name}.revision", 0))

    def list_removed_nodes(self) -> list[str]:
        return self._values.get("removed_nodes", "").split()

    def collect_revoked_serials(self) -> set[int]:
        """Return those of the machines that were replaced."""
        texts = (self._values.get(f"node.{name}.revoked_serials", "") for name in self._nodes)
        return {int(serial, 16) for text in texts for serial in text.split()}


class Cluster:
    """A directory with `cluster.properties`, and with the credential of `user` in `credentials/`."""

    def __init__(self, directory: Path | str, user: str) -> None:
        self._cluster_file = Path(directory, "cluster.properties")
        self.credential_directory = Path(directory, "credentials", user)

    def read_gateways(self) -> dict[str, tuple[str, int]]:
        return self._read_file().get_addresses("gateway", "port")

    def read_managers(self) -> dict[str, tuple[str, int]]:
        """Return the address of each manager's HTTP API."""
        return self._read_file().get_addresses("manager", "http_port")

    def _read_file(self) -> ClusterFile:
        return ClusterFile(self._cluster_file.read_text(encoding="utf-8-sig"))
