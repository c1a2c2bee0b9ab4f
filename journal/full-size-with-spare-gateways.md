# Where the time goes at full size, with spare gateways

## Question

Since [the previous runs](full-size-with-relocation.md), groups leave slow gateways during changes, a component with many peers has its own workers, and relocation moves less. Are the 20 regions and the connected graph now within 0.1% in every window?
And what do 0.1% packet loss, a power loss, a lost site and a power loss of every node cost at that size? Only hundreds of separate machines have the stalls and the packet costs that decide this.
