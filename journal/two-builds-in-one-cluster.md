# Two builds in one cluster

## Question

On 499 machines, the connected graph missed 1 of 520,000 cycles [on quiet hosts](full-size-with-spare-gateways.md), and 10.5% and 1.1% [with a later build on busy hosts](full-size-before-the-release.md). Is that the hosts, or a regression?
Hosts differ between clusters, so the two builds must alternate in one. It needs the full size: the misses come from the slowest of 100 host lists, and from hundreds of relocations.
