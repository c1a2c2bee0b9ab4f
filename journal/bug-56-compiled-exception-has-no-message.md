# Bug 56: compiled code threw exceptions without a message

**Found by** a model that tested the workers. A step that logged the message of a caught exception failed at every tick once it was compiled, and at
different ticks on each replica.

**Cause.** The optimizing compiler replaces frequent implicit exceptions by a preallocated one.

**Fix.** Nodes and commands run with `-XX:-OmitStackTraceInFastThrow`. The option cannot be set in a running JVM, so users of the test kit pass it
themselves.

**Cost.** A frequently thrown implicit exception always takes its full time.

**Test.** `HotExceptionTest`.
