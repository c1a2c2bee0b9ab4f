"""The newest cluster file and revocation list that gateways have passed on."""

from __future__ import annotations

import logging
import os
import secrets
import zlib
from pathlib import Path
from typing import Callable

from .authority import Authority
from .cluster import ClusterFile
from .credential import parse_revoked_serials

CLUSTER_FILE_NAME = "cluster.properties"
REVOCATION_FILE_NAME = "revocations.pem"
MAX_FILE_BYTES = 16 << 20
logger = logging.getLogger("bumpless")


class ClusterFileStore:
    """Takes only signed and newer files, and keeps them for a restart. Its methods block, and log an unusable file."""

    def __init__(self, credential_directory: Path) -> None:
        self.cluster_file: ClusterFile | None = None
        self.revoked_serials: set[int] = set()
        self._authority_file = credential_directory / "authority.pem"
        self._copy_directory = credential_directory / "received"
        self._adopters: dict[str, Callable[[Authority, bytes], bool]] = {
            CLUSTER_FILE_NAME: self._adopt_cluster_file,
            REVOCATION_FILE_NAME: self._adopt_revocation_list,
        }

    def get_version(self) -> tuple[int, int]:
        """Return the revision of the cluster file, or -1, and the count of revoked certificates."""
        return self.cluster_file.get_revision() if self.cluster_file else -1, len(self.revoked_serials)

    def load_copies(self) -> None:
        for name in self._adopters:
            path = self._copy_directory / name
            if os.path.exists(path):
                self._adopt_file(name, str(path), path.read_bytes)

    def adopt_compressed_file(self, name: str, gateway: str, compressed: bytes) -> None:
        """Content beyond MAX_FILE_BYTES is dropped, which invalidates the signature."""
        source = f"{name} from {gateway}"
        if content := self._adopt_file(name, source, lambda: zlib.decompressobj().decompress(compressed, MAX_FILE_BYTES)):
            self._write_copy(name, content)

    def _adopt_file(self, name: str, source: str, read_content: Callable[[], bytes]) -> bytes | None:
        """Return the content if it was adopted."""
        try:
            content = read_content()
            if content and self._adopters[name](Authority(self._authority_file.read_bytes()), content):
                return content
        except (OSError, ValueError, LookupError, zlib.error) as error:
            logger.warning("ignoring %s: %r", source, error)
        return None

    def _adopt_cluster_file(self, authority: Authority, content: bytes) -> bool:
        cluster_file = ClusterFile(authority.verify_cluster_file(content))
        is_newer = cluster_file.get_revision() > self.get_version()[0]
        if is_newer:
            self.cluster_file = cluster_file
        return is_newer

    def _adopt_revocation_list(self, authority: Authority, content: bytes) -> bool:
        authority.verify_revocation_list(content)
        serials = parse_revoked_serials(content)
        is_newer = len(serials) > len(self.revoked_serials)
        if is_newer:
            self.revoked_serials = serials
        return is_newer

    def _write_copy(self, name: str, content: bytes) -> None:
        """Several clients may share the directory, so each writes a partial file of its own."""
        partial_file = self._copy_directory / f"{name}.{secrets.token_hex(8)}.partial"
        try:
            self._copy_directory.mkdir(exist_ok=True)
            with partial_file.open("wb") as stream:
                stream.write(content)
                stream.flush()
                os.fsync(stream.fileno())
            partial_file.replace(self._copy_directory / name)
        except OSError as error:
            logger.warning("the newer %s will be lost at a restart: %r", name, error)
