# Subscriptions to voted outputs

A pilot on the IEEE 118-bus case needed its state estimate in a historian. The only way was a dummy substation that receives it as a command. That
needs a change of the network and a concentrator's credential, which may send any input, and it left the region degraded for ever.

## Who votes

| option | why, or why not |
| --- | --- |
| The client connects to the workers, and votes | Workers would have to accept clients, and every client language would need frames, routes and the trust rule |
| A change adds the subscriber to the network | A display would wait behind a held change and a freeze |
| **A gateway votes, with the `Subscription` that commands use** | Workers already publish every output, also those that nobody reads, and keep them for 500 ms. So no worker changed |

## How a gateway finds a component

An assignment has only the routes that a gateway's groups read. With all routes, each of the thousands of moves of a repair would also be a delta for
every gateway, although hardly any component has a subscriber. So a gateway asks the leader, for up to 128 names each 100 ms.

A route that is out of date is as safe as an old assignment: its generation fences a resolution, and publishers declare their pipeline. But such a subscription reports
no silent publisher. Otherwise a viewer could get a worker replaced that no cycle has trouble with.

## Failover and loss

With one gateway at a time, its failure costs the 2 s that the client needs to notice, and workers keep most outputs for only 500 ms. So a client uses two at once. That doubles
the cost, and needs no resumption protocol.

Loss is detected in one place, the client. Each entry states the range of ticks that it covers. A full queue, an unwritable connection, a dropped message, a suspended
feed and an outage all leave a gap between two ranges, so none of them needs a counter or a message of its own. Sampling periods are aligned to Unix time, so both
gateways select the same output, and the client's rule for duplicates stays "drop what is below the last end".

A component that rarely has an output would look lost whenever a gateway joins between two of them. So each renewal is answered with an absent entry that covers the ticks since the last one.
That entry is also how a client tells a quiet component from an unavailable one.

## The budget

At 1,180 substations, a historian of every breaker costs each of its two gateways 15 MB of the 16 MiB budget a second, and the cycles' p99 stayed at 14 to 16 ms. With three times as many components it rose to 20 to 35 ms, because
each suspended feed subscribes again at the start of the next second. Spreading those restarts over the second should remove that. A subscription with `--every` still receives every frame at the gateway, and saves only the sending.
