"""The TLS context of a credential directory, which follows rotations and revocations."""

from __future__ import annotations

import base64
import io
import logging
import re
import ssl
from pathlib import Path

logger = logging.getLogger("bumpless")
DER_SEQUENCE = 0x30


def _split_der(content: bytes) -> list[tuple[int, bytes]]:
    """Return the tag and content of each DER element in `content`."""
    elements, stream = [], io.BytesIO(content)
    while header := stream.read(2):
        tag, length = header
        if length & 0x80:
            length = int.from_bytes(stream.read(length & 0x7F))
        elements.append((tag, stream.read(length)))
    return elements


def parse_revoked_serials(pem: bytes) -> set[int]:
    """Return the serial numbers in the X.509 revocation lists of `pem`, which OpenSSL has parsed."""
    serials = set()
    for text in re.findall(rb"-----BEGIN X509 CRL-----(.*?)-----END", pem, re.DOTALL):
        signed_list = _split_der(base64.b64decode(text))[0][1]
        fields = _split_der(_split_der(signed_list)[0][1])
        # The first two sequences are the signature algorithm and the issuer.
        for entries in [content for tag, content in fields if tag == DER_SEQUENCE][2:]:
            serials.update(int.from_bytes(_split_der(entry)[0][1]) for _, entry in _split_der(entries))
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

    def check_peer(self, certificate: dict, kind: str, name: str) -> None:
        """Raise `ConnectionError` unless the verified `certificate` is a valid one of that node."""
        if int(certificate["serialNumber"], 16) in self.revoked_serials:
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
