# Bug 12: a partly stalled group stops its healthy commands

**Partly fixed.** It was known from [the backlog's design](bounded-backlog.md), and a model that tested the core reproduced it: two substations share a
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

## Still open

- All commands wait once the memory is used up. By calculation, at 20 Hz that takes 80 minutes with 2 substations, 45 with 20, and 103 s with 2,000, and
  less with large commands or several stalled groups. `DeliveryTest` has the last case as an expected failure. A full fix must write incomplete ticks to disk, or drop
  delivered commands and recompute them. Neither was tried.
