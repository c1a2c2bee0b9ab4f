"""Reads the DER elements of certificates, revocation lists and signatures."""

from __future__ import annotations

import base64
import io
import re
from typing import NamedTuple

SEQUENCE = 0x30


class Element(NamedTuple):
    """`encoding` is the header followed by `content`."""

    tag: int
    content: bytes
    encoding: bytes


def split_elements(data: bytes) -> list[Element]:
    elements, stream = [], io.BytesIO(data)
    while header := stream.read(2):
        start_offset = stream.tell() - len(header)
        tag, length = header
        if length & 0x80:
            length = int.from_bytes(stream.read(length & 0x7F))
        content = stream.read(min(length, len(data)))
        elements.append(Element(tag, content, data[start_offset : stream.tell()]))
    return elements


def split_sequence(data: bytes) -> list[Element]:
    """Return the fields of the sequence that `data` encodes."""
    return split_elements(split_elements(data)[0].content)


def decode_pem(pem: bytes, label: bytes) -> list[bytes]:
    """Return the DER encoding of each block of `pem` that has `label`."""
    return [base64.b64decode(text) for text in re.findall(rb"-----BEGIN %s-----(.*?)-----END" % label, pem, re.DOTALL)]
