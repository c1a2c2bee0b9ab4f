# Semantics have versions

## Problem

After an upgrade, workers recompute the ticks since the last cut with the new release. Any correction of a built-in type or of the budget could therefore contradict delivered commands
(bugs [235](bug-235-cache-misses-escape-budget.md), [237](bug-237-constant-time-calls-charged-by-size.md) and [267](bug-267-upgrade-replays-changed-built-in-types.md)). For the same reason,
bugs [141](bug-141-scratch-object-changes-hashes.md) and [225](bug-225-hash-map-order-of-colliding-keys.md) could not be fixed, and the metering could not be made cheaper.

## Where the version lives

| option | verdict |
| --- | --- |
| Keep no old behavior, and refuse every upgrade that has inputs after its cut | Least code, but the first tick after an upgrade would run changed semantics without a rehearsal, and `replay` of the last 8 days would differ |
| In each revision, beside the definition | Differences, merges and reverts would not see it, so nothing would ever change it. The interpreter, `replay` and shadow runs take only definitions |
| One number for each built-in type, and one for the engine | The managers load no code, so they would need a table of types. A finer number only saves redefining a few components once per release |
| One number per release, in `ComponentDefinition` | Chosen. It is an ordinary field, so rehearsal, activation, history, provenance, rollouts and reverts need nothing new |

The managers assign the number when they accept a request, before they log it. Doing so while they apply the log would make a later release replay that log to another state.
An edit against a base upgrades only the components that it redefines, and the number conflicts with no other edit.

## Who starts the change

A change that the managers submit by themselves would put the corrections into effect sooner. It was rejected. A new revision ends a forced failure, so a component with a lost state would silently continue from its
initial one. It would also have to bypass a freeze and the second approver, or block other changes while it waits. Instead, any `apply` of a whole network upgrades all of it, the plan shows that, and it is the last step of the upgrade procedure.

## Hash collections

Version 1 instantiates and extends `LinkedHashMap` and `LinkedHashSet` instead of their superclasses, and gives collectors such a supplier. That also ends a case that had no bug number: a scratch map that
`clear` had emptied kept its capacity, and with it an order that depended on earlier steps. It opens another: a scratch map whose keys are overwritten without `clear` keeps the order of its first step. That reads a field
that an earlier step wrote, which the manual forbids and the test kit detects.

`-XX:hashCode=3` stays, because definitions of version 0 need it. Version 1 no longer numbers objects for it. The count of `equals` calls in a bin of colliding keys can then differ a little between replicas, which matters only for a step at its limit.

## Static fields

Refusing mutable static fields would have deleted the analysis of static scratch space and the copies of classes, about 1,700 lines. It was not done: the manual allows such fields, and bugs
[260](bug-260-cold-cache-fails-replay.md), [264](bug-264-static-scratch-behind-a-collector.md) and [276](bug-276-stack-overflow-in-class-initializer.md) could be fixed without. One copy of the classes per component needs no analysis,
but [bug 58](bug-58-shared-scratch-fields.md) showed that it runs cold and exhausts the heap.

## Cost

Version 0 needs `LeafMetering` and the numbering of objects, about 130 lines. A worker loads a JAR once for each version that it runs.
