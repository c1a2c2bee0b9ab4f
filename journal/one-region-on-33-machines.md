# One region on 33 machines

## Question

Do the other sites miss nothing while one is cut off, and when it returns? Is a swap of 50 components applied within 0.6 s? Are cycles on time 20 s after a power loss of every node, at the worst moment between checkpoints?
One machine cannot answer that: its processes share a page cache that survives them, and a returning site competes for the cores and the disk of the others. One region of 20 substations on 33 machines is the smallest load with three sites and a state of 2 GiB.
