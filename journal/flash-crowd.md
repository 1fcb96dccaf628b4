# Spreading a flash crowd

## The problem
A new 50 MB clip has three copies, and every site wants it now. If they all go to those three, three uplinks carry forty
copies. The generator's match spreads its crowd over many seconds, which is too kind, so we wrote a harsher one: 52
boxes in 40 sites, on uplinks of 100 to 500 Mbit/s, all ask for the whole clip within one second. One copy takes 4 s on
the slowest uplink.

```
lab/workloads/crowd.py write crowd && tidewater-lab run crowd --out result && lab/workloads/crowd.py judge result
```

## The rivals
Three runs each at `6a9be72`, on nine virtual machines of 8 cores. The variants are `bulkFanOut` in `fetch/crowd.go`.

| design | every site has it, s | most copies on one uplink | other reads' p99, ms (34–37 before) | hedges |
| --- | --- | --- | --- | --- |
| scent alone: go to the best known copy, and queue there | 9.8, 13.9, 14.5 | 1.18–1.19 | 78–86 | 595–1,215 |
| a wide tree: serve six sites, refer the rest to them | 12.0, 13.6, 14.3 | 1.16–1.19 | 79–80 | 285–950 |
| **a narrow tree: serve two, refer the rest** | **6.1, 7.2, 7.6** | **1.15** | **50–64** | 25–101 |
| nginx (two runs) | 39.4 | 1.86 | 104 (54 before) | |

The aims were 13 s, 1.2 copies, and at most double the p99. Only the narrow tree meets all three. The copies include
everything else that the uplink brought in during those 25 s.

We expected six to be nearly as good as two. It is no better than nothing: six copies through a 100 Mbit/s uplink are
already a queue.

The two losers are also commits, on later code: `4bbf8d6` (no tree) and `0deb038` (wide). Run three at once on one busy
machine, where the lab's links were 4 to 10 ms late, they were closer: 13.8 to 17.3 s, 14.0 to 17.1 s, and 11.8 to
17.1 s for the narrow tree. Overlapping with other runs, it took 6.9 to 9.9 s, with other reads at 64 to 95 ms. Alone,
it took 6.3 and 6.6 s, with 1.13 copies. Other reads' p99 went from 37 to 70 ms and from 35 to 76, so **it misses "at
most double" about half the time**.

## Why a tree for each chunk
One tree for the whole clip needs parents, a defence against cycles and re-parenting, and leaves its leaves' uplinks
idle. Here a box only remembers to whom it sent each chunk in the last second. It refers only to boxes that were served
earlier, so there can be no cycle; a stalled parent costs one hedge; and different chunks take different trees, so every
uplink helps. The price is a round trip for each level, which 4 MiB of reading ahead hides. A read's start is referred
only after six requests in 100 ms, since for it a round trip is the whole cost.

## What the first attempt found instead
Every read in the first runs got 404. The crowd came 10 s after the publish began, and the publish took 12.3 s, because
all three copies left over the publisher's own slow uplink. That led to [publish-chain.md](publish-chain.md).
