# Bug 108: a viewer's incomplete frames stopped a gateway

A model that tested security found it. About 500 connections, each with all but the last byte of a 2 MiB frame, exhausted a gateway's
heap.

**Cause.** Bytes were charged only for complete frames, and nothing bounded the buffers of one certificate.

**Fix.** Bytes are charged on arrival. That alone would only slow the growth, so the frame buffers of one name are also limited to 16
MiB, which a substation's eight connections cannot exceed.

**Test.** `TransportSecurityTest.limitsTheIncompleteFramesOfOneCertificate`.
