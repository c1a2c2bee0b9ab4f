# Bug 300: three counts of the status page were misleading

**Found by** a model that used the page in a browser.

| symptom | cause | fix |
| --- | --- | --- |
| "Missed in the last minute" was 143 of 221 after two gateways had restarted | It was the median member's count, and a member counts from its restart | The leader takes the median of the members that have counted longest. The maximum of all would show the late commands of one slow gateway, which no substation missed |
| A region's total fell when it was merged, or at the next change of leader | The total was accumulated under the region's name, so that Prometheus sees no jump when a group joins | The page and `status` show the sum over the region's groups, which is the same for every leader. The metric keeps the accumulated counter |
| The banner said that all is well between bursts of misses | It followed the problems, which cover three seconds | It shows the last minute's misses |

**Limit.** The last minute's count is still too low if all members of a group restart in that minute, or two do just before a change of leader.

**Test.** `HealthReportTest.recentMissesSurviveTheRestartOfTwoGatewaysAndEndAfterAMinute`, `HealthTest.mergedRegionHasTheMissesOfBothWhileItsCounterStays` and `StatusPageLayoutTest`.
