# The second target on separate machines

## Question

How far is the product from 2,400 substations in one connected graph, at 60 Hz with a deadline of 50 ms, and why? Its steps alone fill 48 cores, so one machine cannot run it.
An eighth of it runs first, on about 40 machines, to size the gateways and the load generators. Only the whole shows a component with 120 peers, and the managers' cost of 14,400 components on 300 machines.

A second cluster then asks whether the move ends once bug 580 is fixed, and how many misses remain if the 120 regions do not wait for each other.
