# Bug 94: a non-ASCII name stopped the adapter, and mixed captures were empty

**Found by** a model that tested the clients. `pmu forward` refused its own channel file. `pmu decode` found nothing with the configuration on TCP and
the data on UDP.

**Cause.** Other bytes were decoded to the replacement character, which the file reader refuses. Each flow had its own configuration.

**Fix.** Names are read as ISO 8859-1. A CFG-2 frame on TCP also applies to later datagrams with its source address and IDCODE. A first attempt read
the TCP segments in capture order, and missed a configuration in reordered ones.

**Test.** `ConfigurationTest.channelFileKeepsANameWithAnyByte` and `CaptureTest.decodesUdpDataWithAConfigurationFromTcp`.
