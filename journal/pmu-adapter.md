# The IEEE C37.118 adapter

## Parser

A search of the available package lists for "c37" and "synchrophasor" found no Java library, so the parser
is the project's own. The text of the standard was not at hand. Wireshark's dissector is the independent
reference for what the captures below contain. Integer phasors, analog values, floating-point frequency and several PMUs in one
stream occur in none of them, and are tested only against frames that the tests encode themselves.

`bumpless pmu decode --json` was compared with `tshark -O synphasor` on the three captures in
`tests/test_files` of GMLC-TDC/HELICS-PMU at 954ea6a:

| capture | distinct data frames in tshark | in the adapter |
| --- | --- | --- |
| `C37.118_1PMU_TCP.pcap` | 252 | 252 |
| `C37.118_1PMU_UDP.pcap` | 356 | 356 |
| `C37.118_2PMUsInSync_TCP.pcap`, also converted to pcapng | 3,002 | 3,002 |

In every frame, the time to the millisecond, time quality, STAT and digital words are equal. Magnitudes, angles, frequency and
its rate of change differ by at most 0.0005, which is the rounding of tshark's three decimals.

## Resynchronizing a TCP stream

After a bad checksum the decoder looks for the next sync byte. A false header can claim 65,535 bytes, and at 54 bytes
a frame and 50 frames a second, waiting for them would hold back 24 s of good frames. So once the configuration is
known, a header must have the stream's IDCODE, and a data frame its exact size. A test flips each bit of a frame in
turn, and checks that the next frame is decoded at once. What still gets through ends at the 3 s data timeout.

## Which frame belongs to a tick

| rule | consequence |
| --- | --- |
| The nearest frame | It can be up to half a frame interval after the tick's start, which uses up `input_wait_ms`. |
| The newest frame that has arrived when the tick starts | It depends on network delay, so two adapters for one PMU could send different inputs. |
| The last frame not after the tick's start (chosen) | It follows from the timestamp and DATA_RATE alone, so it is sent on arrival. If that frame is lost, the tick has no input. The frames before it [go with it](bug-290-frames-between-ticks.md). |

## A configuration change moved the channels

The adapter fetched each new CFG-2 frame and decoded it correctly, but wrote the values in the device's order. A mock PMU that inserted
a current before its voltage made the aggregator read 400 A as a good voltage of 0.003 pu, and the breaker opened.

| option | consequence |
| --- | --- |
| Mark the whole stream bad after any change | Safe, but adding an unrelated channel removes protection until someone intervenes |
| Put channel names in the payload | Changes the payload that existing networks address by index |
| Fix the layout at the first frame, in memory | The same misread returns when the adapter restarts |
| Fix it in a file, and match by station, kind, name and unit (chosen) | The adapter needs one writable file |

The same reading found three more misreads: an integer phasor with a scale of 0 was a good 0 V, a floating-point FREQ of 0 or of a
deviation was a good frequency, and the frames of a leap second took the ticks of the next second. The leap second flags agree with openPDC's
definitions. Which second a device repeats was not checked against the standard or a device, so both are handled.

## Latency

With 70 ms of latency and 40 ms of input wait, every input is refused. Choosing a delay automatically in each adapter was rejected: two
adapters could choose differently, and at 0.1 Hz off nominal, one tick of 50 ms is 1.8 degrees between phasors that are marked good.
So the delay is an option that a region shares, and the adapter prints the measured latency with the value to use.
