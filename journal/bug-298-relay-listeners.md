# Bug 298: the rig opened a listener for every pair of nodes

**Found by** a model that tested limits. With zones, 99 nodes exhausted 20,000 file descriptors, and the rig hung.

**Cause.** The relay learns a connection's client from the address on which it accepts it, so each client had its own address, with a listener for every server in another zone: about 7,000.

The hang came from the shutdown: without a free descriptor, `Process.destroyForcibly` sends no signal, and the rig waited for the exit. It now closes the relay first.

**Fix.** Clients that no delay or fault tells apart share an address. Their class is their zone and the partitions that contain them. Only a node that a slow link or a fault of the leader can hit has its own.
The same cluster now has fewer than 300 listeners; a whole run of that size has not been repeated. Listening on the wildcard address would need one per server, but would expose the relay beyond loopback, and its ports are those of the nodes.

**Limit.** Each relayed connection still takes two descriptors. A rig that runs out of them now stops and says so.

**Test.** `RelayRoutingTest`.
