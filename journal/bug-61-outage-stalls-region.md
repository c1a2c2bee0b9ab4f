# Bug 61: A region with `step_when_absent` never resumes after a long outage

A model that tested the gateways found it: after 70 s without gateways, a region with 32 commands of 4 KiB got no further command.

**Cause.** The outage is one pending range, and none of its ticks was logged until the last had its commands. The buffered commands reached the memory limit, which closed the
subscription's window for good. No replay was requested either, because the first pending tick had its commands.

**Fix.** Each tick of a range is logged, and its frames are freed, as soon as every substation has its command.

**Cost.** One pass over a group's substations per logged tick.

**Test.** `LongOutageTest`.
