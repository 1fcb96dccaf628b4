# One budget for what is fetched ahead

**Problem.** On unseen workloads Tidewater moved 1.5 to 1.75 times nginx's bytes, and 4,000 boxes read a tenth of what they fetched ahead.
A cap that was added against that made the cold p99 [a third worse](unseen-workloads.md).

## Which cap cost the p99

`evening.py`, seed 3, on real processes, by HTTP/2 on packet links. One run each, on four cores.

| | p99, ms | MB | left the site |
| --- | --: | --: | --: |
| 0.3.0 | 9.1 | 1,087 | 0.42% |
| with both caps | 12.4 | 1,033 | 1.12% |
| no cap on bytes | 13.0 | 1,020 | 1.09% |
| no cap on messages | 9.1 | 1,016 | 0.46% |
| nginx | 46.4 | 997 | 11.9% |

The cap on bytes, which was the suspect, did nothing. It was the messages: a small prefetch was charged four, and takes two.

## The accounts, as built

A piece's lead charges every block that enters its site unasked to the rule that wanted it, orders included, until a box there reads it.
Neighbours add up these accounts, and prices climb steeply toward two limits:

| who | may leave unread |
| --- | --- |
| each rule | as much as was read of it, plus a trial: 2 to 12% of what reads needed from other sites, and [next to none](work-that-grows.md#readers-behind-a-cut-after-one-budget) where most reads miss |
| all rules | a quarter of what reads needed, or 1.2 times while disks have room. Past that, each is held to its part, by what was read of it |

A full disk takes no guess with less than one chance in five. A folder's new names are guessed at only while it is new or has readers. Messages come out of [the box's budget](../docs/design/mesh.md#background-work).

## The books had holes

What a site-mate took ahead counted at its lead as *needed*, and so earned more guesses. Orders were not counted. A read of any chunk redeemed its whole piece.
`evening.py` seemed to read 49% of its bytes, and read 37%. Now the lead charges all of them, by rule, and mates say in their gossip what they have read.

## Options, in the model

Cells are the mean wait from p98.5 to p99.5 in ms / bytes over an ideal cache's. One seed each, on which the constants were chosen.
*Long tail* is a draft of `longtail.py`, and *target* has 60 boxes at 20 reads a second. The fourth and fifth rows share all weights at once.

| | evening | `rush` | long tail | target |
| --- | --- | --- | --- | --- |
| 15% of needs, and a free first fill | 5.6 / 1.08 | 4.0 / 1.36 | 35.2 / 1.81 | 39.9 / 2.64 |
| no first fill | 20.0 / 0.73 | 19.5 / 0.90 | 43.6 / 1.08 | 41.6 / 1.05 |
| no first fill, 70% of needs | 7.6 / 0.98 | 6.0 / 1.19 | 38.9 / 1.46 | 40.6 / 1.36 |
| no budget, and a fixed price of 0.3 a MB | 4.7 / 1.09 | 4.0 / 1.34 | 34.9 / 2.12 | 40.9 / 1.24 |
| a share for each rule, as a hard limit | 7.2 / 1.02 | 5.9 / 1.09 | 39.6 / 1.30 | 41.2 / 1.10 |
| a soft limit, and a trial that follows the misses | 6.2 / 1.07 | 6.1 / 1.22 | 41.3 / 1.27 | not run |

The last was kept, with a larger trial. **Bytes buy a p99 only near the point where a hundredth of reads miss.** There they cut it fourfold, and elsewhere by a tenth or two.
So listing and scent stay, though 10 to 30% of their bytes are read. **No setting had half of the bytes read on `rush` or kept the evening's p99 with half read.**

| change, by itself | gain |
| --- | --- |
| a trait for the folder | 2% of the tail |
| weights that move sooner | 2% |
| averaging weights with a neighbour, every 2 to 5 s | 1 to 2% more. Sharing them at once, which is the bound, gave 8% in all |
| gossip 3.5 s late, not 1.5 | 2% worse. At 10 reads a second a box now sends under 2.5 messages of it |
| no listing while it is dear | 3% of the target's bytes |
| one chance in five, on a full disk | up to 5% worse, on 1% fewer bytes, and [a bug](bugs/small-objects-are-fetched-unread.md) ends |

## What failed

- A least price in proportion to the misses stopped a cold network from ever getting warm.
- Counting messages in the budget, as bytes, doubled `rush`'s tail: its best guesses are tiny. They are only in the price.
- A limit that fell when the disk filled left a debt that stopped even next ranges: 38 ms, against 16. The allowance now accrues, and each rule has a part of it.
- Guessing at no folder before its first read missed a story's pictures. A new folder gets 16 names.
- The first trial was too slow. `rush` was 40% worse than 0.3.0, since its fill came after the reads.

## Real processes

HTTP/2 on packet links, eight cores each, about 75 s. Three seeds in alternation on a quiet 32-core machine, with the first trial. Other changes since 0.3.0 are in these too.

| | 0.3.0: p99, ms | MB | now: p99 | MB | read |
| --- | --- | --- | --- | --- | --- |
| evening | 9.0, 8.4, 8.2 | 1,086, 1,062, 1,046 | 10.2, 9.5, 8.9 | 1,061, 1,015, 1,033 | 40% |
| `rush` | 10.9, 8.7, 8.6 | 1,469, 1,435, 1,361 | 14.9, 12.1, 12.2 | 1,274, 1,176, 1,160 | 24% |
| `match-night` | 19.7, 16.2, 19.8 | 1,186, 1,163, 1,100 | 18.6, 15.1, 18.7 | 1,208, 1,200, 1,118 | 69% |
| `weekday`, warm | 29.0, 30.8, 58.2 | 2,704, 2,585, 3,179 | 25.3, 35.7, 56.3 | 2,644, 2,577, 3,386 | 60% |

nginx had 47 ms and about 990 MB on the evening, and 964, 903 and 845 MB on `rush`. A cold `transit` moved 1.44 to 1.57 times its bytes, for 0.7 of its p99.

With the trial as it is now, on a busier machine and once each, `rush`'s first two seeds had 9.5 and 8.0 ms, on 1,338 and 1,244 MB.
The evening's first had 8.0 ms on 1,080 MB. `longtail.py`, from cold, had 52 ms on 2,323 MB, with 46% read, and nginx 68 ms on 1,829.
