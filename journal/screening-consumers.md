# Rehearsing thousands of unchanged consumers

## Problem

Everything downstream of an edit runs on the new outputs, because a consumer may reject them. Each such check created seven component objects and three forks, ran 12
steps, subscribed to the consumer's live inputs, and sent one message per stream and peer on a connection of its own. On 499 machines, the median worker needed 650 to 1,350 ms
from its assignment until it was prepared. It used about 50 ms of CPU time for rehearsals and 100 to 190 ms for compiling, on one core, at each stage of a chain of seven workers.

The 12 steps were three runs. Only the first has the new inputs. The *control* has what the old producers compute in the same rehearsed ticks, and the *live* run has recent
inputs. Both exist to excuse a consumer that would have failed without the change.

## Options

| option | verdict |
| --- | --- |
| Check only direct consumers | Rejected: `ConsumerRehearsalTest` has defects that only an indirect one shows |
| Stop where the new outputs equal the old | Built for single components, and removed with the next option. It gains nothing when every output differs, and needs the control that it would save |
| Fetch live inputs only for a consumer that rejects an input | Chosen |
| Compute a producer's control when a consumer asks for it | Not built: the state has moved on by then, so the control would not match the first run |
| Screen without a control, and repeat everything with one after any rejection | Chosen. A request for controlled outputs starts that pass on the producer, so it spreads upstream by itself |

The verdict is unchanged, because a consumer that accepts every new input passed before too. A change with a rejection now takes two passes.

| per component, without a rejection | steps before; after | objects before; after | steps before its outputs leave |
| --- | --- | --- | --- |
| Downstream of all edits | 12; 4 | 7; 1 | 12; 4 |
| Unchanged, between two edits | 32; 16 | 15; 3 | 32; 4 |
| Edited | 20; 24 | 9; 8 | 20; 4 |

These are counted from the code, for a `wcet_us` of 100 or more. Shorter steps get no preview, which saves four of them. An unchanged component no longer computes a reference digest: that
could only show a defect that already runs, which must not block another component's change.

## One step downstream

A consumer is rejected only if it throws on *all* new outputs, so its first success settles the verdict. Downstream of all edits, the screening therefore steps one tick instead of four.
In a connected grid, those steps were most of a worker's rehearsals: about 80 components of 0.3 ms each, or 100 ms on its one core.

- A consumer that rejects that tick leaves the next one without an input. That one asks for the second pass too. Without this rule, `checksAConsumerBehindOneThatRejectsSomeTicks` applies a bad change.
- New code needs four inputs. The first attempt counted only the change's own edits, and rolled back a good change, because a predecessor's new version ran on samples behind it.
- The verdict can differ in one case: a consumer rejects the running version's first output, accepts the new one's, and does the opposite on the other three. That change is now applied.
  If the consumer accepts all of the running version's outputs, the verdict is the same, which `RehearsalTest` checks for all 16 combinations of rejected ticks.

## Batches

A batch of up to 64 components is one task of the compute lane. The lane runs its tasks in order, so a consumer can join the batch of its producer, and a chain on one worker
needs no turn of the event loop. A batch ends at 2 ms of declared step time, so that the next worker can start. Outputs travel in one message per batch and peer. Up to
32 KiB they use the connection of the frames, which is open already.

Each epoch has its own queues, outputs and report, so changes of one region do not wait for each other on a worker.

## The commit

A worker lists its *ready* replicas per epoch. The first version listed the pending ones, which means nothing unless the worker has the newest assignment: every cut made all workers
unready for a moment. An unedited component needs only a quorum. A third replica that has loaded a new version is awaited for 0.2 s instead of 3 s, because it can step without
its rehearsal. On 499 machines, the last tenth of the workers had delayed the commit by 0.7 to 1.2 s.

A replica that is copying or migrating its state is still awaited until the timeout. One move took 208 s behind a destination with 55% steal time, while the other two took 30 and 50 s.
