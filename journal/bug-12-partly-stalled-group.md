# Bug 12: a partly stalled group stops its healthy commands

It was known from [the backlog's design](bounded-backlog.md), and a model that tested the core reproduced it: two substations share a
group and nothing else, and the workers of one are paused. After 51 s the other's commands stop too, and all inputs are refused.

## Causes

1. A tick leaves the delivery window only with all its commands, and a window of 1,024 ticks admitted no more.
2. A tick for which the healthy substation sent no input stayed in the backlog throughout the stall. With 3% of inputs lost, such ticks added up to
   a second after 31 s, and the group refused everything. The first version of the fix missed this; the simulator's feed showed it.

## Fix

- The window grows beyond 1,024 ticks while commands still arrive, within 16 MiB per gateway.
- That alone would let the stalled backlog grow too. So members report the substations that are over 1,024 ticks behind, and the proposer leaves out
  the inputs that a majority names. It is the point at which all inputs were refused before.
- An on-time command takes all earlier ticks out of the backlog.
- If the healthy substations sent nothing for a second, the group refused their inputs until the stall ended. A backlogged group now accepts those of the substations
  that lack no overdue command at a majority.
- `status` no longer says that such a group "gets no command on time".

It costs two lists in `Progress`, in node protocol 3. An estimator whose commands are punctual sees the refused inputs as absent.

`PartlyStalledGroupTest` shows both causes and the bound on accepted inputs, `DeliveryTest` the window, and `GroupSealerTest` the majority.

## The memory bound

All commands still waited once the memory was used up: by calculation after 80 minutes with 2 substations, and 103 s with 2,000. The window now evicts its oldest overdue ticks instead, and frees their
delivered commands. Each substation's commands still arrive in order, so none passes a disputed tick. When the stalled commands arrive, a second window reads the evicted ticks from the seal log, gets their
commands again from a replay, and logs the results.

Writing incomplete ticks to disk was rejected: it needs another format, and the stalled commands would wait for reads.

**Cost.** Clients cannot read the results of evicted ticks until the stall ends. The healthy components are then replayed from the cut, in temporary replicas.

`DeliveryTest` has both halves (`deliversOnTimeWhileOtherSubstationsStallBeyondTheMemoryBudget`, `logsTheEvictedTicksOnceTheStallHasEnded`). Eviction for 128 MiB of commands has no
test, because of its memory. It passed once in the simulator, as did 300 seeds with a build that evicts every overdue tick.
