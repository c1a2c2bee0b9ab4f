# Retransmitting within a cycle

## Problem

Linux retransmits after at least 200 ms. A connection with a message per tick recovers sooner, because the next message reveals the gap, but that is still most of a deadline of 100 ms.

## Method

Two network namespaces, joined by a relay that delays packets by 5 ms each way and drops them at random. Each setting had 12 connections, all in the same run of a minute, with messages of 200 bytes.
Linux 7.3 with BBR and a timer of 250 Hz. The loss of 1% is ten times that of a poor link, so that a minute has enough samples.

| setting | a message per 50 ms, 1% loss: p99.5, ms; over 50 ms, of 14,249 | per 200 ms: p99.5, ms | stalls of 10 ms on average, 0.1% loss: retransmitted | after a partition of 0.1 to 2 s: mean and worst time to resume, ms |
| --- | --- | --- | --- | --- |
| Default | 69; 171 | 216 | 0.18% | 715; 1,750 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 69; 193 | 216 | 0.12% | 690; 1,754 |
| `TCP_RTO_MIN_US` of 20 ms | 45; 31 | 45 | 0.93% | 407; 1,112 |
| The same, and `TCP_RTO_MAX_MS` of 1 s (chosen) | 44; 24 | 43 | 0.96% | 387; 961 |
| The same, and linear timeouts | 45; 23 | 45 | 0.91% | 388; 961 |
| `TCP_RTO_MIN_US` of 8 ms | 35; 19 | 35 | 2.13% | 497; 1,589 |

Linear timeouts gain nothing. A shorter limit on delayed acknowledgements changed little, because the kernel already derives it from the minimum timeout. 8 ms recovers 10 ms sooner, but doubles the needless
retransmissions on machines that stall, where packets are what gateways lack time for. It also leaves less time for an acknowledgement to travel with a message, and kernels with a timer of 100 Hz refuse it.

Only cycle connections have the options, and those between a gateway and a worker [keep the default minimum](gateway-packets.md#acknowledgements). They need Linux 6.15; on older kernels, `rto_min` of a route has the same effect. The effect on missed cycles of a whole cluster was not measured.

A partition of over 2 s closes the connection. The time to resume is then that of the next SYN, at most a second, and a handshake. That is unchanged.
