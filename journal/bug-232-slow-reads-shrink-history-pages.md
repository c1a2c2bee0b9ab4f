# Bug 232: On busy cores, a wiped gateway copies its history in the smallest pages

A model that tested the core found it. Beside four busy processes, a gateway copied 2,650 of 61,320 ticks in a minute.

**Cause.** Each page needs a scan of whole segments, whatever its size. Once that alone took 0.5 s, the pages shrank to 64 KiB, which multiplied the scans by 32.

**Fix.** The server reports its read time. The page size follows only the rest of the elapsed time, and the timeout allows for the read.

A timeout of twice the last read time still reset the pages: beside six busy processes, that copied about 15,000 ticks in a minute. With eight times, the pages kept growing, and it was 32,600.

So the first scan of a segment now notes the ticks in each 128 KiB, and later pages read only their own blocks. The finder's script then copied all 61,572 ticks in 53 s, in one run. The reads keep their low priority.

**Cost.** One field in node protocol 3, and about 4 KiB of memory per segment that has been read.

**Tests.** `DeliveryTest.historyPagesGrowAlthoughEachReadIsSlow` and `InputArchiveTest.pagesAfterTheFirstReadOnlyTheirPartOfAFile`.
