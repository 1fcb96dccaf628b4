# 400 boxes, before and after the rebuilt miss

## The question for real machines

One machine holds 24 boxes at the target's load. It has no site of 57, no cold minute among 59 sites, and relays only by a setting. So it can't say:

1. Does a box among hundreds take 0.6 of 0.4.0's CPU when calm, and half in the cold first minutes?
2. At the whole target's density, 16 boxes to a machine of eight cores, does the network stay up through the flash crowd, the kills and the cut?
3. Where do the slowest 1% of reads then wait?

The smallest cluster that answers these has 400 boxes on 25 machines, with three spares and one that gathers. Both builds play on the same machines, in turn.
The scripts are first rehearsed with 64 boxes on four.
