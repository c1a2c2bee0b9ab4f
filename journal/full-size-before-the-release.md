# Where the time goes at full size, before the release

## Question

Do the figures of [the previous runs](full-size-with-spare-gateways.md) hold for the code that is released, on other hosts? What does the return of a lost site cost the others? And how long does recovery take if power fails at the worst moment between checkpoints, now that [no quorum is lowered meanwhile](bug-581-quorum-lowered-while-replicas-start.md)?
Only hundreds of separate machines have the stalls and the packet costs that decide this.
