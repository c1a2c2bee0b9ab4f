# Workers with one core

## Question

In [one connected graph on 499 machines](full-size-with-relocation.md), swaps made three workers late, each a replica with a large fan-out. Which scheduling policy keeps such a worker on time while it compiles and rehearses?
That needs separate machines, because their packet processing is what competes with the event loop. A program without the product isolates it on 24 machines. The product then compares the remedies on 115, the fewest that give a component the same 40 peers.
