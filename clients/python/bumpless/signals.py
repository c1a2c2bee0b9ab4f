"""Sends signals through the managers' HTTP API."""

from __future__ import annotations

import http.client
import json
import time
import uuid
from typing import Iterable
from urllib.parse import quote

from .cluster import Cluster
from .credential import Credential

# A manager answers a pending value after half a second, so this much silence means that it is gone.
ATTEMPT_TIMEOUT_S = 1.5
RETRY_INTERVAL_S = 0.05
RETRIED_STATUS_CODES = (429, 503)


class SignalError(Exception):
    """A value that did not reach every consumer, or is not known to have.

    `code` is the API's error code if the value was refused, else not_applied, partly_applied or unknown.
    After unknown, send the same value with this `id` to learn the outcome; it is never applied twice.
    """

    def __init__(self, code: str, message: str, id: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.id = id


class SignalClient:
    """Its methods block, and one thread at a time calls them. From asyncio, use `asyncio.to_thread`."""

    def __init__(self, cluster: Cluster, *, retry_timeout_s: float = 15) -> None:
        self._cluster = cluster
        self._credential = Credential(cluster.credential_directory)
        self._retry_timeout_s = retry_timeout_s
        self._connection: http.client.HTTPSConnection | None = None
        self._manager_index = 0

    def send_signal(
        self,
        signal: str,
        value: float | Iterable[float] = (),
        *,
        id: str | None = None,
        comment: str = "",
        timeout_ms: int = 5000,
    ) -> dict[str, int]:
        """Send a value, and return the tick into which each input group has sealed it. An event takes none."""
        id = id or str(uuid.uuid4())
        elements = value if isinstance(value, Iterable) else [value]
        text = value if isinstance(value, str) else ",".join(repr(float(element)) for element in elements)
        body = json.dumps({"id": id, "value": text, "comment": comment, "timeout_ms": timeout_ms})
        end_s = time.monotonic() + self._retry_timeout_s
        while True:
            try:
                status_code, answer = self._post_json(f"/v1/signals/{quote(signal, safe='')}", body)
                if status_code in RETRIED_STATUS_CODES:
                    raise ConnectionError(answer["message"])
                if status_code != 200:
                    raise SignalError(answer["code"], answer["message"], id)
                if answer["state"] == "applied":
                    return answer["ticks_by_group"]
                if answer["state"] != "pending":
                    raise SignalError(answer["state"], f"signal {signal} has missed_groups={answer['missed_groups']}", id)
                cause = "an input group has not decided its tick"
            except (OSError, http.client.HTTPException) as error:
                cause = repr(error)
                self.close()
                self._manager_index += 1
                time.sleep(RETRY_INTERVAL_S)
            if time.monotonic() > end_s:
                raise SignalError("unknown", f"signal {signal} has no outcome for id={id}: {cause}", id)

    def close(self) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None

    def _post_json(self, path: str, body: str) -> tuple[int, dict]:
        self._credential.reload_files()
        if self._credential.candidate:
            self._credential.adopt_candidate()
            self.close()
        # http.client would reopen a closed connection without a check of the peer.
        if not self._connection or not self._connection.sock:
            managers = list(self._cluster.read_managers().items())
            name, (host, port) = managers[self._manager_index % len(managers)]
            self._connection = http.client.HTTPSConnection(host, port, timeout=ATTEMPT_TIMEOUT_S, context=self._credential.context)
            self._connection.connect()
            self._credential.check_peer(self._connection.sock.getpeercert(), "manager", name)
        self._connection.request("POST", path, body.encode(), {"Content-Type": "application/json"})
        response = self._connection.getresponse()
        return response.status, json.load(response)
