# Bug 209: `doctor` confirmed a host whose credentials were all foreign

Found by a model that tested upgrades. A host of an earlier release's cluster had another cluster's credentials for all of its nodes, and the other hosts
were unreachable. `doctor` reported the certificates as OK.

**Cause.** The fix of bug 116 counted agreement with the host's other credentials as confirmation.

**Fix.** Those credentials can only contradict. Confirmation takes a handshake with a node of another host, unless the cluster has one host.

**Cost.** On such a host, `doctor` warns until a node of another host runs.

**Test.** `DoctorChecksTest.credentialsOfOneHostDoNotConfirmEachOther`.
