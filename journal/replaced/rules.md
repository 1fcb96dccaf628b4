# The rules: one currency for clone, migrate and dissolve

*These rules have since been [replaced by one forecast](../second-day.md). The one currency remains.*

## The problem
Three rules with a threshold each are three things to tune, and they fight: a copy that is cloned at five reads a minute
and dissolved at four flickers. A full disk needs a fourth rule, and objects from 1 KB to 50 MB make any count of reads
wrong for most of them.

## What we chose
A copy is worth the cost that it has lately saved, for each byte that it takes. It is cloned if that beats the rent,
which is the worth of the copy that it would push out. [docs/design/placement.md](../../docs/design/placement.md) has the
rules in full. The choices within that:

**The unit is a 256 KiB piece, not an object.** A reader waits only for the start. So the start of a clip earns the
round trip that it saves, the rest earns only its bytes, and a disk under pressure keeps starts and sheds tails with no
rule that says so.

**A file for each chunk.** Sparse files hide their size from anyone who audits a disk, and a slab or a log would be a
database of our own. Writing them is 10% of a busy box's CPU, all after the reader has been answered. The others were
only reasoned about.

**The cost of a wait is convex.** A cost linear in delay optimises the mean. These are geometric means over seven
workloads in the model (`tidewater-lab model`; the list is in [ahead-of-demand.md](ahead-of-demand.md)), at nearly equal
bytes:

| cost of a wait | p99 ms | worst site's p99 |
| --- | --- | --- |
| cube | 23.4 | 41.1 |
| fourth power | 23.3 | 40.6 |
| fifth power | 23.5 | 40.5 |
| fifth power, flat beyond 32 ms | 22.8 | 42.5 |

The last is best on the p99, but only because 32 ms suits these workloads, and it abandons the farthest sites. We took
the fourth power, straightening beyond 40 ms. It has a price: a 2 ms trip to a site-mate is now worth almost nothing. In
the commit that made this change, among others, the share of reads answered by the very box that was asked fell from 66%
to 62%, while the p99 improved.

**The price of a byte hardly matters.** 30, 100 and 300 for a megabyte gave 27.4, 27.4 and 27.5 ms.

**The poorest copy is found by sampling 32.** Keeping copies in order would put a heap operation on every read.

**Migration is driven by claims.** The first sketch had a floor copy count its requests by side, as the literature does.
That can't work here: once a site has its clone, the floor never hears from it again. So a box with steady demand tells
its nearest floor copy, and the copy decides. A site must hold two thirds of the claims for a whole idle time (an hour
by default), so demand that swings any faster moves nothing. That is deliberate: a move gains little once there is a
clone, and wears down the copysets ([custody-trios.md](custody-trios.md)).

**Where the floor goes matters less than we expected.** We guessed that well-spread trios would be the largest lever on
first reads, and built an atlas of round trips to choose them. In the model it is worth 1.4% (23.8 against 24.1 ms); on
56 real boxes the difference was lost in the noise (25.7 against 25.5). Trying 300 trios instead of 32, a family four
times as large, or a lower price on large objects each moved it by under 1%. Three points can't cover a town much better
than three random ones that are already in different sites. It stays because it helps the worst site (41.5 against
42.6 ms, and 30 against 56 on a long, thin network). Its side effect is that small objects crowd onto well-placed sites:
in a line of five, one site had a copy of 144 objects in 150.

## Against a planner that knows everything
`tidewater-lab model --planner` takes the copies that the rules ended up with, and prices the run's whole demand against
them. It does the same for a central greedy planner that is given that demand exactly, the same floor and the same
disks.

```
tidewater-lab generate rush --shape metro --boxes 12 --one-hit -1 --seed 1 --disk-factor 1.3 --out w
tidewater-lab model --planner w
```

| disks, as a multiple of the floor | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| 1.3 | 1.54 | 1.70 | 1.63 |
| 1.6 | 1.54 | 1.70 | 1.78 |

So the placement that emerges costs 1.5 to 1.8 times the planner's. The generator never makes a disk smaller than its
largest object needs, which is why two columns don't change. This is in the model, with the production rules, and not on
real processes.
