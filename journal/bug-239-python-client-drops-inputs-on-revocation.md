# Bug 239: a new revocation list cost a Python client cycles

**Found by** a model that tested the operator's tools. A client that could not reach one of three running gateways missed 4 or 5 ticks at each `credential revoke`.

**Cause.** It closed each outdated connection, and reopened it after the retry interval of 200 ms. Its inputs then reached only one gateway.

**Fix.** The old connection stays in use until its replacement is open, or has failed.

**Cost.** A revoked gateway that does not answer the new handshake stays connected for up to 3 s more.

**Test.** `ConnectionTest` in `test_client.py`.
