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

## The first 400 failed

`b0e45eb6` had passed `lab/scale` at 4,000. On 25 machines it was worse than the build of the last large run in nearly everything but staleness.

| 400 boxes, one run each | `1d4db6b` | `b0e45eb6` |
| --- | --: | --: |
| promises broken | none | `visible`, at one site |
| calm p99, ms | 43 | 55 |
| p99 in the flash crowd | 51 | 121 |
| far reads at the peak | 2.6% | 7.5% |
| stale reads | 135,068 | 43,471 |
| publishes' p99, ms | 320 | 2,722 |
| boxes' CPU, s | 13,959 | 25,368 |
| the lab's own CPU, s | 11,032 | 14,991 |
| the largest box, MB | 131 | 283 |

The hosts were busier too: they took 6.8% of the machines' time, and 24 to 57% of one machine's for 24 s. Its three sites fell 9,000 reads behind, and one refused 732.
That was the broken promise. But the boxes had left no room for it, and three causes were the product's:

- **The first fill fetched nearly at random** once a link limited it, and went on through every burst of reads: [first-fill](first-fill.md).
- **A box sent more bookings than chunks,** and chose a source again and again for transfers that were held: [quiet-box](quiet-box.md).
- **The busiest publisher had no room for kept copies,** so each publish waited for another keeper to fetch it: [work-that-grows](work-that-grows.md).

The second run asks whether those mends answer questions 1 and 2, on the same workload, seed and number of machines.

## The second 400 broke no promise

At `68fb47c8` the failed reads, the probes and the publishes were inside their limits, and the waits were not: 39 ms when calm, 369 at the restart and 516 at the heal.
So questions 1 and 2 have their answer, which is no, and 4,000 boxes won't reach 25 ms either. Question 3 is still open, and is the one on which the last whole run failed.
The simulation found five things that grow only beyond 400 boxes, and it can't see what costs only CPU. So the whole target is run once, with this build.
