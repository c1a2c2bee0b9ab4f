# Bug 92: the Python client lacked two callbacks

**Found by** a model that tested the clients. It never reported the end of fail-safe, or a withheld command.

**Cause.** They were not written.

**Fix.** `Listener` has `leave_fail_safe` and `handle_withheld_command`.

**Test.** `test_reports_each_withheld_command` and `test_counts_misses_that_are_reported_after_a_later_on_time_cycle`.
