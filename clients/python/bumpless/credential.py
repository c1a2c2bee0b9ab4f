"""The TLS context of a credential directory, which follows rotations and revocations."""

from __future__ import annotations

import logging
import ssl
from pathlib import Path

from . import der

logger = logging.getLogger("bumpless")


def parse_revoked_serials(pem: bytes) -> set[int]:
    """Return the serial numbers in the X.509 revocation lists of `pem`, whose signatures it does not verify."""
    serials = set()
    for encoding in der.decode_pem(pem, b"X509 CRL"):
        fields = der.split_elements(der.split_sequence(encoding)[0].content)
        # The first two sequences are the signature algorithm and the issuer.
        for entries in [field.content for field in fields if field.tag == der.SEQUENCE][2:]:
            serials.update(int.from_bytes(der.split_sequence(entry.encoding)[0].content) for entry in der.split_elements(entries))
    return serials


class Credential:
    def __init__(self, directory: Path) -> None:
        self._files = [directory / name for name in ("authority.pem", "certificate.pem", "key.pem")]
        self._files.append(directory.absolute().parent / "revocations.pem")
        self._contents = self._read_files()
        self.context = self._create_context()
        # Those of every adopted list, so that an older or deleted file revokes no less.
        self.revoked_serials = self._candidate_serials = parse_revoked_serials(self._contents[-1] or b"")
        self.candidate: ssl.SSLContext | None = None

    def is_revoked(self, certificate: dict) -> bool:
        return int(certificate["serialNumber"], 16) in self.revoked_serials

    def check_peer(self, certificate: dict, kind: str, name: str) -> None:
        """Raise `ConnectionError` unless the verified `certificate` is a valid one of that node."""
        if self.is_revoked(certificate):
            raise ConnectionError(f"the peer's certificate with serial={certificate['serialNumber']} is revoked")
        subject = dict(attribute for (attribute,) in certificate["subject"])
        if subject != {"organizationalUnitName": kind, "commonName": name}:
            raise ConnectionError(f"the peer's certificate has subject={subject}")

    def adopt_candidate(self) -> None:
        if self.candidate:
            self.revoked_serials |= self._candidate_serials
        self.context, self.candidate = self.candidate or self.context, None

    def reload_files(self) -> None:
        """Set `candidate` if the files have changed and can be parsed. Blocks on the disk."""
        try:
            if (contents := self._read_files()) != self._contents:
                self._contents, self.candidate = contents, None
                context = self._create_context()
                self._candidate_serials = parse_revoked_serials(contents[-1] or b"")
                self.candidate = context
        except (OSError, ValueError, IndexError) as error:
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
