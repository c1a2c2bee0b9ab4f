# Bug 232: On busy cores, a wiped gateway copies its history in the smallest pages

A model that tested the core found it. Beside four busy processes, a gateway copied 2,650 of 61,320 ticks in a minute.

**Cause.** Each page needs a scan of whole segments, whatever its size. Once that alone took 0.5 s, the pages shrank to 64 KiB, which multiplied the scans by 32.

**Fix.** The server reports its read time. The page size follows only the rest of the elapsed time, and the timeout allows for the read.

A timeout of twice the last read time still reset the pages: beside six busy processes, that copied about 15,000 ticks in a minute. With eight times, the pages kept growing, and it was 32,600.
The finder's script still fails, because it expects all 60,000 within that minute. Each page still scans whole segments at a low priority.

**Cost.** One field in node protocol 3.

**Test.** `DeliveryTest.historyPagesGrowAlthoughEachReadIsSlow`.
