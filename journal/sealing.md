# Sealing ticks

[Sealing without a leader](leaderless-sealing.md) has replaced the Paxos of this entry.

## Problem

The gateways of a group must agree on each tick within a few milliseconds, also in the tick in which one of them dies, and
after one returns with an empty or old disk. This is the only consensus code that the project writes itself, so it was
reviewed separately from its writing, simulated alone, and modelled in Spin.

## Choices

None of the rejected options was built; the reasons are arguments, not measurements.

| question | chosen | rejected |
| --- | --- | --- |
| Failover | A standing promise that any member takes over after 1/8 of the deadline | A leader election: its timeout does not fit in a period |
| Who learns a decision | Every member, from broadcast votes | Only the proposer: one more hop, and a single path to workers |
| What a proposal carries | The payloads | Digests of inputs that members already have. That saves 2 x 80 kB a tick at 400 substations of 200 bytes, but a member that lacks an input needs another round trip, exactly when a link is bad |
| Ordering incarnations | Random incarnations, and a token that each peer issues | A counter, which an old disk repeats; the clock, which may be wrong |
| Ticks of an outage | One empty record each, 256 to a proposal | One record for the range: less log, but a second kind of record everywhere |

The simulator seals a ten-minute outage within one second of virtual time. The cost is linear in ticks times groups, and an
outage of days has not been measured.

## What the checks found

The first version had no safety violation in 400 seeds of `SealingFaultTest`. It had four other bugs.

| bug | found by | fix |
| --- | --- | --- |
| Two recovering members waited for a decision that the third had reported and then lost in a crash. The group never sealed again. | Review, then 1 seed of 400 | Discard a restarted peer's answer and ask again. Fsyncing before the answer would not survive that peer's disk loss. |
| A fast clock's expiry report stayed in force after the clock was corrected. The next fast clock completed a majority, and future ticks were sealed empty. | `SingleFaultTest`, 9 seeds of 30. The review had judged this path correct. | Withdraw the report |
| After a restart, log entries of a rolled-back group stopped truncation, which would end in refused inputs. | Review | Drop stored groups that the first assignment lacks |
| The token handshake dropped the first batch between two gateways, so the first activation across disjoint groups ended in no-go. | Review | Resend that batch with the token |

With the fixes, seeds 0 to 599 pass. Summed over all members, they reached 44,304 takeovers, 9,886 no-go outcomes, 56,725
ticks in doubt, 19,477 recovered promises and 766 skips past a peer's cut.

## Bugs planted in the Java code

| planted bug | caught by |
| --- | --- |
| Vote before the fsync | `SealingFaultTest`, seed 4 |
| Vote without recovery | seed 3 |
| Recover from one peer | seed 9 |
| A new proposer ignores accepted records | seed 0 |
| Accept below the promise | seed 35 |
| Promise to a proposer that lacks a decision | seed 1 |
| Release ticks while in doubt | seed 0 |
| Go without votes | seed 1 |
| Keep a restarted peer's answer | `GroupSealerTest` |
| Do not resend after the handshake | `GroupSealerTest` |
| Do not withdraw an expiry report | `SingleFaultTest`, 3 seeds of 6 |

## Spin models

`scripts/check-models` finds all 12 bugs that are planted in the models as `BUG_` macros.

- Sealing with two ballots has 123,860 states, and with three 2,971,559. Two ballots had 1,920,890 while
  promises were kept after phase 2.
- A phase 1 quorum must contain the proposer, which plain Paxos does not require. Otherwise a restarted member can ask both
  peers and still miss a ballot that it promised (`BUG_QUORUM_WITHOUT_PROPOSER`).
- Activation with two groups, two epochs and nine ticks has 200,848 states. With three groups and seven ticks, it has
  1,670,881.
- A wrong guess: committing the next epoch as soon as the deciding group alone has sealed the go was expected to fail, and
  passed. With every group in every scope, a group in doubt blocks the next attempt by itself. The variant was removed.

The models leave out partial scopes, log truncation, fsync order and the token handshake, and have empty disks but no old
ones. The simulations cover those.
