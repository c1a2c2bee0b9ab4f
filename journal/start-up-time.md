# The CPU time of a node's start

## Problem

An outside test kills ten nodes on six cores ten times, under a light load, and allows 185 s. Side by side on a busy machine, `4210232e` was on time 9 to 13 s after each kill, and finished in 177 s.
This version needed 16 to 21 s, and did not finish. Three quarters of a start's CPU time were the compilers', and [gateways had gained the optimizing one](trained-compiler.md) (C2).

## Options

CPU seconds of a node from one kill to the next, by thread. Each row is one run of about a minute. The cores' speed varied by up to half between runs, so only the large differences count.

| option | worker: C1; C2; all | gateway: C1; C2; all |
| --- | --- | --- |
| `4210232e` | 2.7; 5.4; 12.1 | 1.7; 0; 4.1 |
| Before | 3.5; 3.6; 10.8 | 2.9; 3.6; 9.6 |
| No trained profiles | 2.7; 3.7; 10.5 | 2.2; 4.1; 9.3 |
| The baseline compiler (C1) alone | 2.6; 0; 4.8 | 1.9; 0; 3.7 |
| Trained methods wait for 16,384 calls instead of 256 | 3.7; 1.3; 8.7 | 2.9; 1.5; 7.2 |
| Also C2's thresholds times ten | 3.9; 0.8; 8.6 | 3.1; 0.8; 7.0 |
| 16,384 calls, and C1 waits for 128 instead of 16 | 3.3; 1.4; 8.4 | 2.2; 1.6; 6.9 |
| C1's default inlining | 2.2; 3.9; 9.1 | 1.6; 4.1; 8.1 |
| C1's default inlining, and 2,048 calls | 1.9; 2.0; 6.5 | 1.2; 2.1; 5.2 |
| C1's default inlining, and 16,384 calls | 2.1; 1.1; 6.0 | 1.5; 1.2; 4.8 |

The larger limits on C1's inlining were chosen when its code was final. With C2 they only doubled C1's time, at each start and in each first change. Three clusters ran side by side, on four cores each:

| | before | default inlining | also 8,192 calls |
| --- | --- | --- | --- |
| 660 substations: start until the load, s | 33 | 24 | 20 |
| Workers' loops; C1; C2, in µs per cycle | 21.5; 3.5; 7.5 | 22.2; 1.9; 5.8 | 21.9; 1.4; 7.5 |
| Gateways' loops; C1; C2 | 22.9; 1.4; 3.5 | 23.4; 1.1; 3.8 | 22.8; 0.7; 8.8 |
| 200 irregular substations at 60 Hz: start, s | 25 | 20 | 15 |
| Three changes, s | 3.3; 2.6; 2.0 | 1.8; 1.5; 1.4 | 1.5; 1.9; 1.6 |
| p99.9 inside them, ms | 36 | 27 | 27 |

**Chosen:** the default inlining, and 4,096 calls. That moves some of C2's work into the first minute of cycles, which cost 4% of the cycles per core with 8,192 calls.

## The archive loaded a second security provider

Its runtime lacked the modules of three providers that `java.security` names. The JDK searched the class path for them, found Bouncy Castle's, and loaded 646 classes from a signed JAR, which the ahead-of-time cache cannot hold.
In the class loading log, that took 0.4 to 0.9 s of each node's start. The archive now has those modules.

## Wrong guesses

- **C2 wastes its time on the code of the start.** It does compile JAR and method handle code, but excluding 17 such prefixes saved nothing that could be measured.
- **Gateways on a shared machine could keep C1 alone.** That test gives each node an address of its own, so no node knows that it shares its cores, as in containers.
