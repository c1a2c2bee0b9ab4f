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
| The last frame not after the tick's start (chosen) | It follows from the timestamp and DATA_RATE alone, so it is sent on arrival. If that frame is lost, the tick has no input. |
