# Finding the nearest copy

*The shortcut past the lead has since been [removed](../fetch-machine.md#what-went), and [scent rebuilt](../second-day.md).*

## The problem
Between a tenth and a quarter of reads leave their site, so the p99 is one of those. It is set by how far the miss goes,
and how many round trips it takes to find out where to go.

All figures are the p99 wait in ms on 56 boxes, each run on a virtual machine of 8 cores. Those machines differ by up to
a factor of two in speed, so only runs in one row of the second table, made one after the other on one machine, are a
fair pair. Each is a single run.

```
tidewater-lab generate rush --seed 11 --boxes 56 --warmup 35s --duration 55s --out rush
tidewater-lab run rush --out result
```

## The rivals
1. **Go to the floor.** The record names three holders; take the nearest. No news is needed.
2. **Scent, through the lead** (`8284b60`). Each piece has one lead in a site. Leads tell the 28 nearest sites what they
   hold. A miss goes to the lead, and the lead to the best copy that it knows.
3. **Scent, with a shortcut** (`bd0de0b`, kept). Every box of a small site overhears that news, and what its site-mates
   hold. If nobody in the site has a read's start, the box fetches it directly, and the lead takes its copy from that
   box.

A directory in a hash table was not built: it spends a round trip to a random site in order to save a shorter one.

| first version of each | rush | the same, pure Zipf 0.9 (seed 14) |
| --- | --- | --- |
| nginx | 54.1 | 67.9 |
| through the lead | 30.0, 28.9 | 42.3, 40.8 |
| with the shortcut | 25.6 | 35.7 |

| switched off, at `76a9ae4` | without | with | bytes between sites, MB |
| --- | --- | --- | --- |
| scent for misses (rival 1) | 33.0 | 24.4 | 3,777 against 3,898 |
| the shortcut (rival 2) | 26.4 | 24.3 | 3,792 against 3,786 |

To switch them off there, delete the line that considers `Scent.Holders` in `fetch/fetch.go`, or set `maxMistaken` to 0.

The shortcut saves the 2 ms that it was meant to. Its risk is that two boxes fetch the same start, and the test that a
site fetches a clip once was eased to allow for it: readers come 3 ms apart, and the start may come twice. So a box
keeps track of how often its site turned out to have the piece after all, and above 12% (after a restart, say) it left
misses to the lead. That fixed bound has since [become a price](another-town.md#the-shortcut).

## What the news costs
- **CPU.** A profile showed 18% of a box's time in receiving scent, most of it looking versions up in the catalogue only
  to learn which site-mate to pass them to. Items now carry two bytes of lead key (`6a9be72`). Telling site-mates at
  once of every miss was the next largest cost; now they are told at once only when a second box asks (`0f5a0ee`). The
  tick went from 250 to 500 ms, which the model prices at 0.1 ms or less.
- **Bytes.** News costs the same for a 1 KB object as for a clip. On a throwaway workload of 98 one-box sites with 18 KB
  objects and 300 reads a second, we moved 1.16 times nginx's bytes. A box now spends at most 2% of what it fetches on
  news, and beyond that drops the far rings and batches more (1.13 in the same test; most of the rest was
  [copies ahead of demand](ahead-of-demand.md), which were then cut back too).
- **Bursts.** Boxes that start together told their largest ring together, and the lab's relay was 7–9 ms late at p99.
  With random phases it was 2 ms.

## What is left
Tidewater uses four to five times nginx's CPU in these runs. With 104 boxes on one 8-core machine that is too much: the
machine was 80–87% busy, and the p99 was 75–80 ms against nginx's 51. One box's share of that is under 4% of a core.

## Going round a bad route
A fifth of the pairs of sites have a shorter way through a third, so relaying a start looked worth building. We first
asked the [model](ahead-of-demand.md) for the most that it could gain, by rewriting `rtt.csv` with those ways, at 0.5 ms
for the hop and no cost in bytes. On rush, match, swing and ebb (seeds 1501 to 1504, 100 boxes) the p99 went from 21.1,
23.2, 19.3 and 26.5 ms to 21.1, 23.2, 19.1 and 27.0. With three copies or more to choose from, the nearest is seldom
down a bad route. It was not built.
