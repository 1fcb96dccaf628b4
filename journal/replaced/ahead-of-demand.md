# Copies ahead of demand

*This forecast and its limits have since been [replaced](../second-day.md). The one price remains.*

## The problem
With misses going to the nearest copy, the slowest hundredth was almost wholly first reads in a site: about 43% small
objects far from any copy, and the rest the first 256 KB of larger ones on slow uplinks. Only a copy that is there
before the read can help. The catch is a limit that we set ourselves: bytes between sites must stay within 1.1 times a
cache hierarchy's, and we move about as many as it does before guessing at anything.

## A model, because a run takes three minutes
`tidewater-lab model` plays a workload against the production rules, with round trips, wire time, disks and late news
but no queues. On the same 56-box workload it gave 24.5 ms and 3,737 MB when real processes gave 30.0 ms and 3,737 MB.
Model figures here are geometric means over seven workloads:

```
rush --seed 11      match --seed 12      swing --seed 16      rush --seed 17 --shape venues
rush --seed 13 --shape metro --boxes 70      rush --seed 14 --one-hit -1 --zipf 0.9
rush --seed 15 --one-hit -1 --zipf 0.65 --disk-factor 1.8
```

Constants were changed in the source for each row. The published comparison uses other seeds.

## What to fetch
A lead keeps a *prospect* for each piece that it has news of and no reader for. It learns the rate at which prospects
get their first read as a product of four factors: the kind and strength of the hint, its age, the site that it came
from, and the name's folder. We learn a rate and not a yes or no, because a rate can be learned from the first second,
and a yes or no only after the horizon has passed. New versions and new names are just two more kinds of hint, so there
is no separate mechanism for them.

The forecast is not what limits us. Sharing what is learned across a site's boxes, adding size as a trait, and making it
four times slower to believe each moved the model's p99 by 0.2 ms or less, on two workloads.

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

We first tuned the budget for each box, and nothing moved it: the exponent, the horizon, weighting new names, counting
the neighbours who would gain too, all gave 25.9 to 26.1. It looked like a plateau. The fixed price was tried only as a
bound, and it was 3 ms better for few more bytes. A budget for each box hands the most bytes to the stadium at the
centre, which has the least to gain, and lets them out at a trickle. But a fixed price bounds nothing: where all objects
are small it would copy everything everywhere.

So boxes pass four numbers along with their scent (fetched, served, pulled, wasted), and each sets its price from the
sum of what it hears, steeply. They arrive at about the same price without anyone setting it. A box may also spend 35 s
of earnings in advance.

At 7% a real run reached 1.11 times nginx's bytes on small disks, and at 6.5% others reached 1.11 and 1.13 on small
objects. We cut it to 5.3%, and stopped counting a piece fetched for the second time as earnings. That cost 0.4 ms.
**The limit on bytes is what stands between this and a much lower p99**: the 19.5 ms row spends 24% more than no
guessing at all.

## Each part, switched off

| switched off | model p99 (23.8 with all) | real, 56 boxes: without / with | its cost |
| --- | --- | --- | --- |
| all copies ahead | 28.9 | 31.2 / 23.8; on 98 one-box sites 26.0 / 22.0 | 8–9% more bytes between sites |
| names that nobody has read yet | 24.3 | not run | none: it competes for the same bytes |
| succession | 23.9 | the run without it was spoiled by an overloaded machine | none, likewise |
| spreading the floor | 24.1 | 25.5 / 25.7 | see [rules.md](rules.md) |
| scent, copies ahead and the spread floor together | 39.8 | not run | |

About 30% of pulled bytes were read before the run ended.

The five workloads now come to about half the better peer's p99 at 100 boxes:
[docs/BENCHMARKS.md](../../docs/BENCHMARKS.md) has every run.

## A second search, which found a plateau
The target of 0.4 was still missed, so we looked again for a better way to spend the bytes. These are model figures at
120 boxes, in geometric mean over `rush --seed 21`, `match 22`, `swing 23`, `ebb 24`, and rush with pure Zipf laws of
0.9 (seed 25) and 0.65 (seed 27, `--disk-factor 1.8`), all with `--warmup 35s --duration 45s`. The code for each is in
`9ecb817`.

| rival | p99 ms | MB between sites |
| --- | --- | --- |
| as it was | 26.1 | 7,817 |
| count the neighbours who would gain from a pull, knowing exactly what they hold | 25.8 | 7,868 |
| cost a wait as a step at 22 ms, since only the p99 counts | 26.5 | 7,830 |
| spend 60 s of earnings in advance, not 35 | 25.6 | 7,961 |
| **lean large objects' floors toward large sites** | 26.2 | **7,566** |
| and toward the publisher's site | 26.4 | 7,394 |
| the last, with the saving spent on pulls | 24.7 | 7,773 |

Eleven changes to the forecast (fading counts, faster learning, finer steps, no folders at all, no origins at all) all
landed between 24.9 and 25.1 ms, against 24.9. Pulling only a chunk or two of a large start, to bring it just under the
p99 (`9400bd6`), gave 25.01 against 25.02. **Whatever we did, one per cent of p99 cost about one per cent of bytes.**
The tail has no main cause left: a third is the first read of an object anywhere, and the rest is spread evenly over
small, middling and large objects that a site had too small a chance of reading.

So the one way forward was to save bytes elsewhere. A floor copy spares its own site a fetch, and a large site is the
likeliest to want any given clip, and has the most disk to spare. That lean is kept, up to twice the usual fullness. The
lean toward the publisher is not: with one head office publishing everything, it would only fill that site.

What the floor spares depends on the town: much among a dozen large venues, nothing among a hundred halts. So it now
earns a share of its own in the books (a quarter), and the share of fetched bytes is cut from 5.3% to 3.5%. We first
spent more (`sparedShare` 0.35, `wasteShare` 0.053). The model promised 22.5 ms on rush for 1.05 times a cache's bytes;
real processes gave 29.1 ms, no better than the 28.9 of a thriftier build, for 1.11 times nginx's bytes, and 1.13 on
match. Real runs move 3 to 5% more than the model, in news, publishes and an uneven price. **Most of the saving
therefore went to staying inside the limit, and not to the p99.**

The limit on all pulls, as a share of bytes served, now has a memory of seconds, so that it holds in each phase and not
only over a run.

How long a network has been running matters more than any of this. The model's p99 is 24 to 28 ms over 80 s from cold,
17 ms on a city over six minutes, and 10 ms on venues over four.

## Wrong guesses, and caveats
- The first allowance gave every box a megabyte of credit, and a test in which one neighbour predicts a site and another
  doesn't showed it fetching 95 useless objects in 100. Credit is now earned. That test's first bounds (90 useful pulls
  in 100) were then out of reach, and were eased to 50; later its scene was given other traffic to earn from, and two
  equally near neighbours.
- Real runs gained less than the model at first, and hedged ten times as often. Each sweep's pulls left in one burst.
  Sending four at a time, in the same commit as cheaper scent, cured it.
- We planned to serve the old version for up to 2 s while a new one arrives. It wasn't needed, so a reachable version is
  never passed over.
- A name is a prospect for half an hour after its publish. In the lab the whole catalogue is that new; a real one is
  mostly old. The second row above is therefore an upper bound on what a long-running network gains from it.

## Where it ended
On `d9bfee2`, the build of [an earlier audit](../audits/earlier-audits.md#the-check-of-d9bfee2), the p99 wait at 100 boxes was
28.4 ms on rush, 23.5 on match, 26.8 on swing, 31.4 on ebb, and 24.0 and 23.6 on storm. The better peer's was 52.3,
46.7, 64.7, 52.3 and 48.3. That is 0.51 in geometric mean, against a target of 0.4.

On `328b49a`, the build of the [closing audit](../audits/closing-audit.md), five fresh towns gave 0.41, 0.54, 0.37, 0.61, 0.41 in
the same order, and 0.46 in all. [Every run](earlier-benchmarks.md#the-audited-build) is listed.
