# The target, again

[The last run of 4,000 boxes](four-thousand.md) collapsed at a publisher. Since then custody, the catalogue's store, the front door and placement have all been redesigned.

## What one machine leaves open

Thirty-two cores carry 64 boxes at the target's rate, which is eight sites. [The stall inside a site](the-stall-in-a-site.md) was found there, and
`lab/scale` runs 4,000 boxes at an eightieth of the reads, with CPU at fixed prices. Neither can answer these:

1. **Is the calm p99 under 25 ms once most far boxes are cold?** Above 145 boxes a box is no longer connected to every other, and far misses are relayed. About one read in a hundred is a far
   miss, so those set the p99. The smallest network with cold peers, a ledger tree of two levels (45 sites) and the real rate is about 400 boxes: 25 machines of eight cores.
2. **Do kills, restarts and a heal stay inside their limits when they cost real CPU?** The same 400 answer that.
3. **Does one box take 29 publishes a second when 500 sites order and fetch what it publishes, and does anything else grow?** Last time 400 passed and 4,000 failed, so only 4,000 can say.
   That run is made only if the 400 pass.
