# Bug 241: the cluster did not count what a Python client missed in an outage

**Found by** a model that tested the clients. After 10 s without a link, `status` showed 11 of 221 missed cycles.

**Cause.** The client sent each report once, and dropped it while its connections were down.

**Fix.** Both clients count their missed cycles, and report them when a gateway's status shows that a connection works. The Java client asks for that status at once, at most ten times a second.

**Failed attempt.** Deferring reports only while the connections were known to be down lost those that were written to a dead one before its timeout: 36 of 218.

**Cost.** A report takes one more round trip, and up to 250 ms in Python.

**Still open:** reports that are in flight when all connections fail are lost. Repeating them would count others twice, because the released protocol neither confirms nor numbers a report.

**Test.** `test_reports_the_cycles_of_an_outage_once_it_is_attached_again` in `test_client.py`, and `DeliveryTest.countsTheCyclesThatWereMissedOnADeadConnection`.
`countsACycleWhoseReportWasInFlightWhenTheConnectionFailed` is expected to fail.
