# Bug 1: A nondeterministic component is failed from before delivered ticks

It was a documented limit; a model that checked client histories reproduced it. A component kept a clock reading in a Java field, and the state of its healthy consumer lost 149 delivered ticks.

**Cause.** A resolution recomputes the region from the cut. The component could not repeat its earlier outputs, so the only result on which its replicas agreed was a failure from the cut.

**Fix.** Workers record the outputs of components from JARs back to the cut. Before it fails one, the manager collects the recordings, and logs the most frequent output of each
tick that a gateway may have delivered. Every replay takes those instead of what the step computes, so the failure starts after them.

| rejected option | reason |
| --- | --- |
| Continue from one pipeline's running states | They contain the disputed steps, whose commands have no quorum |
| Create a new instance for the replay | It resets this field, but not one that was set before the cut |
| Write every output to disk | It multiplies the workers' writes, for a case that the SDK forbids |

**Cost.** One copy per recorded output, up to 32 MiB of them per worker in buffers of up to twice that size, one more log entry per failure, and version 3 of the node protocol and of the managers' log.

**Not covered.** Outputs beyond 4 MiB per component and cut interval (less on a worker that records more than eight), beyond 8 MiB per resolution, or that only restarted workers had. Those ticks still fail.

**Test.** `DefectiveVersionTest` and the simulator, with `DIVERGE_IN_FIELD`.
