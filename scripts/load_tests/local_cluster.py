"""A cluster on loopback that a load test starts and operates through the CLI and the HTTP API."""

import http.client
import json
import shutil
import subprocess
import time
from contextlib import closing
from pathlib import Path
from typing import Callable

from bumpless.credential import Credential

LAUNCHER = Path(__file__).resolve().parents[2] / "bumpless"
TIMEOUT_S = 120
HTTP_TIMEOUT_S = 5
POLL_INTERVAL_S = 0.25


def wait_until(description: str, get_result: Callable[[], object]):
    """Return the first true value of `get_result`."""
    deadline_s = time.monotonic() + TIMEOUT_S
    while not (result := get_result()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"expected within {TIMEOUT_S} s: {description}")
        time.sleep(POLL_INTERVAL_S)
    return result


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def start_cluster(self, worker_count: int) -> None:
        self.run_command("cluster", "start", f"--workers={worker_count}", "--memory-mib=4096", niceness=0)

    def stop_cluster(self) -> None:
        """Stop every node and delete its data. The logs stay."""
        self.run_command("cluster", "stop", niceness=0)
        shutil.rmtree(self.directory / "data")

    def start_node(self, name: str) -> None:
        self.run_command("node", "start", name, niceness=0)

    def run_command(self, *arguments: str, niceness: int = 19) -> dict:
        """By default at the lowest priority, because an operator's commands run on another machine."""
        command = ["nice", f"-n{niceness}", LAUNCHER, *arguments, "--cluster", self.directory, "--json"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=TIMEOUT_S).stdout)

    def get_names(self, role: str = "") -> list[str]:
        return [name for name in self._read_property("nodes").split() if name.startswith(role)]

    def get_address(self, name: str, port_key: str = "port") -> tuple[str, int]:
        return self._read_property(f"node.{name}.host"), int(self._read_property(f"node.{name}.{port_key}"))

    def connect_manager(self, name: str, user: str = "administrator") -> http.client.HTTPSConnection:
        context = Credential(self.directory / "credentials" / user).context
        return http.client.HTTPSConnection(*self.get_address(name, "http_port"), context=context, timeout=HTTP_TIMEOUT_S)

    def query_leader(self, path: str) -> dict:
        return wait_until(f"a leader answers {path}", lambda: self._query_managers(path))

    def _query_managers(self, path: str) -> dict | None:
        for name in self.get_names("manager"):
            try:
                with closing(self.connect_manager(name)) as connection:
                    connection.request("GET", "/v1" + path)
                    response = connection.getresponse()
                    if response.status == 200:
                        return json.load(response)
            except (OSError, http.client.HTTPException):
                continue
        return None

    def _read_property(self, key: str) -> str:
        lines = (self.directory / "cluster.properties").read_text().splitlines()
        return dict(line.split("=", 1) for line in lines if line)[key]
