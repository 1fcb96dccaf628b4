# Copies ahead of demand

## The problem
With misses going to the nearest copy, the slowest hundredth was almost wholly first reads in a site: about 43% small
objects far from any copy, and the rest the first 256 KB of larger ones on slow uplinks. Only a copy that is there
before the read can help. The catch is a limit that we set ourselves: bytes between sites must stay within 1.1 times a cache
hierarchy's, and we move about as many as it does before guessing at anything.

## A model, because a run takes three minutes
`tidewater-lab model` plays a workload against the production rules, with round trips, wire time, disks and late news but no
queues. On the same 56-box workload it gave 24.5 ms and 3,737 MB when real processes gave 30.0 ms and 3,737 MB. Model figures here are geometric means over seven workloads:

```
rush --seed 11      match --seed 12      swing --seed 16      rush --seed 17 --shape venues
rush --seed 13 --shape metro --boxes 70      rush --seed 14 --one-hit -1 --zipf 0.9
rush --seed 15 --one-hit -1 --zipf 0.65 --disk-factor 1.8
```

Constants were changed in the source for each row. The published comparison uses other seeds.

## What to fetch
A lead keeps a *prospect* for each piece that it has news of and no reader for. It learns the rate at which prospects get
their first read as a product of four factors: the kind and strength of the hint, its age, the site that it came from, and
the name's folder. We learn a rate and not a yes or no, because a rate can be learned from the first second, and a yes or no only after the horizon has
passed. New versions and new names are just two more kinds of hint, so there is no separate mechanism for them.

The forecast is not what limits us. Sharing what is learned across a site's boxes, adding size as a trait, and making it four times slower to believe each moved the model's p99 by 0.2 ms or less, on two workloads.

## Who gets the bytes: three rivals
This turned out to matter far more than the forecast.

| design | p99 ms | MB between sites |
| --- | --- | --- |
| no copies ahead | 28.9 | 9,128 |
| **a budget for each box** (`a54bc52`): 7% of what it fetches, best prospects first | 26.1 | 9,639 |
| the same at 11% | 25.6 | 9,802 |
| **a fixed price**: pull whatever saves 6·10⁻⁴ a wasted byte | 22.6 | 10,029 |
| the same at 2·10⁻⁴ | 19.5 | 11,296 |
| **one price, set by the network's books** (`d7d3132`), 7% | 23.4 | 9,960 |
| **the same as kept**, 5.3% | 23.8 | 9,779 |

We first tuned the budget for each box, and nothing moved it: the exponent, the horizon, weighting new names, counting the
neighbours who would gain too, all gave 25.9 to 26.1. It looked like a plateau. The fixed price was tried only as a bound,
and it was 3 ms better for few more bytes. A budget for each box hands the most bytes to the stadium at the centre, which has the
least to gain, and lets them out at a trickle. But a fixed price bounds nothing: where all objects are small it would copy everything everywhere.

So boxes pass four numbers along with their scent (fetched, served, pulled, wasted), and each sets its price from the
sum of what it hears, steeply. They arrive at about the same price without anyone setting it. A box may also spend 35 s of earnings in advance.

At 7% a real run reached 1.11 times nginx's bytes on small disks, and at 6.5% others reached 1.11 and 1.13 on small objects. We cut it to 5.3%, and
stopped counting a piece fetched for the second time as earnings. That cost 0.4 ms. **The limit on bytes is what stands between this
and a much lower p99**: the 19.5 ms row spends 24% more than no guessing at all.

## Each part, switched off

| switched off | model p99 (23.8 with all) | real, 56 boxes: without / with | its cost |
| --- | --- | --- | --- |
| all copies ahead | 28.9 | 31.2 / 23.8; on 98 one-box sites 26.0 / 22.0 | 8–9% more bytes between sites |
| names that nobody has read yet | 24.3 | not run | none: it competes for the same bytes |
| succession | 23.9 | the run without it was spoiled by an overloaded machine | none, likewise |
| spreading the floor | 24.1 | 25.5 / 25.7 | see [rules.md](rules.md) |
| scent, copies ahead and the spread floor together | 39.8 | not run | |

About 30% of pulled bytes were read before the run ended.

On the final code the five workloads come to 0.44 times the better peer's p99 at 48 boxes, and less well at 120: [docs/BENCHMARKS.md](../docs/BENCHMARKS.md) has every run.

## Wrong guesses, and caveats
- The first allowance gave every box a megabyte of credit, and a test in which one neighbour predicts a site and another doesn't showed it
  fetching 95 useless objects in 100. Credit is now earned. That test's first bounds (90 useful pulls in 100) were then out of reach, and were eased to 50; later its scene was given other traffic to earn from, and two equally near neighbours.
- Real runs gained less than the model at first, and hedged ten times as often. Each sweep's pulls left in one burst. Sending four at a time, in the same commit as cheaper scent, cured it.
- We planned to serve the old version for up to 2 s while a new one arrives. It wasn't needed, so a reachable version is never passed over.
- A name is a prospect for half an hour after its publish. In the lab the whole catalogue is that new; a real one is mostly old. The second
  row above is therefore an upper bound on what a long-running network gains from it.
