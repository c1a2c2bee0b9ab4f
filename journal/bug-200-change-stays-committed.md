# Bug 200: A change stays committed while the leader cannot reach the proposer

A model that tested the core found it. With one link cut between the leader and a gateway, a change was still `committed` after 45 s.

**Cause.** Only the group's proposer opens an activation attempt, and only the leader sent it the request.

**Fix.** Members forward the request with each heartbeat until the go is sealed.

**Cost.** One message type in node protocol 3.

**Test.** `StalledChangeTest.changeActivatesWhileNoManagerReachesOneGateway`.
