# Bug 83: the Python client adopted unusable credentials

**Found by** a model that tested the clients. A revocation list from a fast clock or another authority disconnected it from every gateway.

**Cause.** It adopted whatever OpenSSL could parse, and closed its working connections. Lists were not backdated as certificates are.

**Fix.** The standard library cannot verify a signature, so the client tries new files on a further connection first. Lists are backdated.

A first attempt tried only the handshake, and so adopted the valid certificate of another substation.

**Cost.** While the files are unusable, the client opens two connections a second to each gateway.

**Test.** `PythonClientTest.keepsItsCredentialIfGatewaysRefuseTheNewFiles`.
