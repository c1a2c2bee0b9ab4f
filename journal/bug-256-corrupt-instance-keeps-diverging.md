# Bug 256: a replica with a corrupt instance keeps diverging

A model that tested the core found it by flipping a bit in a worker's heap. The bit was in a field of a component, and not in its state. The replica was masked, but diverged about five times a second until its worker restarted.

**Cause.** A diverged replica took its peers' state, and kept its instance.

**Fix.** At its second divergence, an instance is created again. The old one stays in use until then, or if that fails. A real worker then diverged twice instead of 100 times in 20 s.

**Cost.** Every instance of the fragment is created again, because any of them can be the wrong one.

**Not covered.** Static fields and the compiled code are not replaced.

**Test.** `CorruptInstanceTest`.
