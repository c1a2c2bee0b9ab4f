"""Verifies the signatures of the cluster's certificate authority: ECDSA with SHA-256 on the curve P-256.

The standard library verifies them only within a TLS handshake. All operands are public, so timing reveals nothing.
"""

from __future__ import annotations

import base64
import hashlib

from . import der

FIELD_PRIME = 2**256 - 2**224 + 2**192 + 2**96 - 1
GROUP_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
GENERATOR = (
    0x6B17D1F2E12C4247F8BCE6E563A440F277037D812DEB33A0F4A13945D898C296,
    0x4FE342E2FE1A7F9B8EE7EB4A7C0F9E162BCE33576B315ECECBB6406837BF51F5,
)
# The DER encoding of a public key on P-256, up to its two coordinates.
PUBLIC_KEY_PREFIX = bytes.fromhex("3059301306072a8648ce3d020106082a8648ce3d03010703420004")
COORDINATE_BYTES = 32
SIGNATURE_PREFIX = b"\nsignature="

# None is the point at infinity.
Point = tuple[int, int] | None


class Authority:
    """Its methods raise `ValueError` or `IndexError` for anything that the authority has not signed."""

    def __init__(self, certificate_pem: bytes) -> None:
        certificate = der.split_sequence(der.decode_pem(certificate_pem, b"CERTIFICATE")[0])[0]
        (key,) = (field for field in der.split_elements(certificate.content) if field.encoding.startswith(PUBLIC_KEY_PREFIX))
        coordinates = key.encoding.removeprefix(PUBLIC_KEY_PREFIX)
        self._public_key = int.from_bytes(coordinates[:COORDINATE_BYTES]), int.from_bytes(coordinates[COORDINATE_BYTES:])

    def verify_cluster_file(self, content: bytes) -> str:
        """Return the signed text, which is all of `content` but its last line."""
        text, _, signature = content.rpartition(SIGNATURE_PREFIX)
        self._verify_signature(text, base64.b64decode(signature))
        return text.decode()

    def verify_revocation_list(self, pem: bytes) -> None:
        (encoding,) = der.decode_pem(pem, b"X509 CRL")
        signed_list, _, signature = der.split_sequence(encoding)
        # A bit string starts with its count of unused bits.
        self._verify_signature(signed_list.encoding, signature.content[1:])

    def _verify_signature(self, message: bytes, signature: bytes) -> None:
        """Follow section 4.1.4 of SEC 1, whose names `r` and `s` are."""
        r, s = (int.from_bytes(field.content) for field in der.split_sequence(signature))
        if 0 < r < GROUP_ORDER and 0 < s < GROUP_ORDER:
            inverse = pow(s, -1, GROUP_ORDER)
            digest = int.from_bytes(hashlib.sha256(message).digest())
            point = _add_points(
                _multiply_point(GENERATOR, digest * inverse % GROUP_ORDER),
                _multiply_point(self._public_key, r * inverse % GROUP_ORDER),
            )
            if point and point[0] % GROUP_ORDER == r:
                return
        raise ValueError("the signature is not that of this cluster's authority")


def _add_points(first: Point, second: Point) -> Point:
    if not first or not second:
        return first or second
    (first_x, first_y), (second_x, second_y) = first, second
    if first_x != second_x:
        slope = (second_y - first_y) * pow(second_x - first_x, -1, FIELD_PRIME)
    elif first_y == second_y:
        slope = (3 * first_x * first_x - 3) * pow(2 * first_y, -1, FIELD_PRIME)
    else:
        return None
    sum_x = (slope * slope - first_x - second_x) % FIELD_PRIME
    return sum_x, (slope * (first_x - sum_x) - first_y) % FIELD_PRIME


def _multiply_point(point: Point, factor: int) -> Point:
    product = None
    for bit in f"{factor:b}":
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product
