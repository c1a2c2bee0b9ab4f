# Bug 241: the cluster did not count what a Python client missed in an outage

**Found by** a model that tested the clients. After 10 s without a link, `status` showed 11 of 221 missed cycles.

**Cause.** The client sent each report once, and dropped it while its connections were down.

**Fix.** It counts such cycles, and those of a backlog, and reports them once it is attached, as the Java client does. Both still lose the reports that they wrote to a dead connection before its timeout.

**Test.** `test_reports_the_cycles_of_an_outage_once_it_is_attached_again` in `test_client.py`.
`DeliveryTest.countsTheCyclesThatWereMissedOnADeadConnection` shows the lost reports for the Java client, and is expected to fail.
