"""The addresses and credentials in a cluster directory."""

from __future__ import annotations

from pathlib import Path


class Cluster:
    """A directory with `cluster.properties`, and with the credential of `user` in `credentials/`."""

    def __init__(self, directory: Path | str, user: str) -> None:
        self._cluster_file = Path(directory, "cluster.properties")
        self.credential_directory = Path(directory, "credentials", user)

    def read_gateways(self) -> dict[str, tuple[str, int]]:
        return self._read_addresses("gateway", "port")

    def read_managers(self) -> dict[str, tuple[str, int]]:
        """Return the address of each manager's HTTP API."""
        return self._read_addresses("manager", "http_port")

    def _read_addresses(self, role: str, port_key: str) -> dict[str, tuple[str, int]]:
        lines = (line.partition("=") for line in self._cluster_file.read_text(encoding="utf-8-sig").splitlines())
        values = {key.strip(): value.strip() for key, _, value in lines}
        return {
            name: (values[f"node.{name}.host"], int(values[f"node.{name}.{port_key}"]))
            for name in values["nodes"].split()
            if values[f"node.{name}.role"] == role
        }
