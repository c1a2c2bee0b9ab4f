# Bug 15: an outside check of power cuts failed now and then

A check with its own client kills every node around commits and activations. Its failures were not diagnosed. **They are neither reproduced nor refuted.**

**Likely cause.** [Bug 31](bug-31-partial-activation.md), which has that trigger and is fixed.

**Attempt.** One run, on four loaded cores instead of six idle ones and without the start-up cache. After two kills, one during a preparation and one after a
commit, the change was applied and all regions were on time again. The run exceeded its time limit after the third kill, before it had checked the history.

**Later runs**, seed 2. On twelve cores, `power-cuts` and its variant with lost disks each passed once. On six cores of a shared machine both exceeded the time
limit, because each restart took 12 to 16 s. `power-cuts` with `3c718a5` did too. So the time limit is another possible cause.
