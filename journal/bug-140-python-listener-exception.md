# Bug 140: an exception in a Python listener disabled fail-safe

**Found by** a model that tested the clients. 49 cycles were late without a fail-safe. An `OSError` also passed for a connection failure.

**Cause.** The exception unwound the client's own callback.

**Fix.** Every call goes through one wrapper, which ends `serve_forever` with the exception, as the Java client stops with it.

**Test.** `test_listener_exception_ends_the_client_and_skips_no_fail_safe`.
