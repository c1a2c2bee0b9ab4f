# What the bug fixes cost

`larkmoor` ran three times each, alternately, on 32 cores. The fixed code is a484ee3, before the fixes of bugs 12 and 143 to 154.

| | `3c718a5` | a484ee3 |
| --- | --- | --- |
| Cycles/s per core | 3,652, 5,121, 4,887 | 4,121, 3,119, 4,082 |
| p99.9 inside changes, ms | 20.0, 19.2, 18.5 | 19.3, 141.4, 20.1 |
| p99.9 outside changes, ms | 13.7, 11.9, 11.6 | 16.2, 92.4, 17.4 |
| Move of 2 GiB, s | 8.3, 4.9, 5.9 | 6.4, 7.7, 6.5 |
| Missed in the worst change | 0, 0, 0 | 0, 1,539, 0 |
| Seconds that the virtual CPUs waited for the host | 11, 2, 5 | 7, 163, 16 |

No command was wrong. The second run of a484ee3 exceeded the miss limit, with about one core stolen. In the other two, the p99.9 outside changes is about 4 ms
higher than before. Which fix causes that was not isolated.
