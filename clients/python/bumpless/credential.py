"""The TLS context of a credential directory, which follows rotations and revocations."""

from __future__ import annotations

import logging
import ssl
from pathlib import Path

logger = logging.getLogger("bumpless")


class Credential:
    def __init__(self, directory: Path) -> None:
        self._files = [directory / name for name in ("authority.pem", "certificate.pem", "key.pem")]
        self._files.append(directory.absolute().parent / "revocations.pem")
        self._contents = self._read_files()
        self.context = self._create_context()
        self.candidate: ssl.SSLContext | None = None

    def adopt_candidate(self) -> None:
        self.context, self.candidate = self.candidate or self.context, None

    def reload_files(self) -> None:
        """Set `candidate` if the files have changed and can be parsed. Blocks on the disk."""
        try:
            if (contents := self._read_files()) != self._contents:
                self._contents, self.candidate = contents, None
                self.candidate = self._create_context()
        except OSError as error:
            logger.warning("keeping the previous credential: %r", error)

    def _read_files(self) -> list[bytes | None]:
        return [file.read_bytes() if file.exists() else None for file in self._files]

    def _create_context(self) -> ssl.SSLContext:
        authority_file, certificate_file, key_file, revocation_file = self._files
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Certificates name nodes, not hosts. Connection checks that name.
        context.check_hostname = False
        context.load_verify_locations(authority_file)
        if revocation_file.exists():
            context.load_verify_locations(revocation_file)
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        context.load_cert_chain(certificate_file, key_file)
        return context
