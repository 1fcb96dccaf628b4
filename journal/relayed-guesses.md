# Why a large network guessed so badly

**Problem.** [2,000 boxes](where-the-time-goes.md#the-third-table-2000-boxes-of-ddccbaa5) read 21% of what they fetched ahead, and 13% of `sibling`'s bytes. 400 boxes at the full rate of reads read 36%.
[One price](one-price.md) had been chosen on networks of 30 to 120 boxes.

## A neighbourhood in the model

[A small tool](relayed-guesses-neighbourhood.patch) makes every read of a few neighbouring sites of the 4,000. One box in each twelfth other site holds the floor. The catalogue and the publishes are the whole network's.

| name | sites | boxes | reads a second, each box | scored, s |
| --- | --- | --: | --: | --- |
| *stations* | the 16 nearest `station160` | 90 | 10 | 50 to 260 |
| *stadium* | the 12 nearest `stadium3` | 142 | 10 | 50 to 260 |
| *full rate* | the 10 nearest `station160` | 52 | 100 | 120 to 300 |

The model read 16%, 17% and 35% of its guesses there, and `sibling` was the largest rule at the lower rate. So it shows the fault. It has no CPU, relays or crowds, and its far holders have few other readers, so it understates what waste costs.
All figures from it are of one seed, and two runs differ by about 3% in the tail, which is the mean wait from p98.5 to p99.5.

## Three causes

Each guess was logged with its forecast chance, and with whether it was then read.

1. **The hint for a new name was miscalibrated.** It went by the last eight names of a folder, in 256 slots that some thousands of folders shared, and knew nothing of size. Where it said 48% and 87%, 18% and 10% of the bytes were read.
2. **It also paid a lower price than other rules.** A forecast is credited only with the reads that it expects soon, a third or less of all, and a hint with its whole chance. So a clip's start with one chance in ten outbid a page with one in three.
   With the chance mended and nothing else, `sibling` fetched as much as before.
3. **The allowance took no notice of relays.** It lets a neighbourhood waste a third of what it needs, which was chosen where a far chunk is sent once. Among thousands it is sent three times, and so is its request.

We had suspected slow learning. At the full rate the forecast errs, if at all, on the low side.

## The two changes

- **The hint is deleted.** A new name is an entry like any other, with its age as a trait. The forecast already knew its size, folder and kin, and neighbours share what it learns.
- **Waste counts once for each hop,** in the price and against the allowance. A box averages whether the floor copies of its last few dozen pieces are reached through relays. Up to 145 boxes none is, and nothing changes.

| | tail, ms | bytes over an ideal cache's | chunk messages a read, unrelayed | % of reads that left the site | MB ahead | read |
| --- | --: | --: | --: | --: | --: | --: |
| *stations:* as it was | 129 | 1.31 | 3.54 | 41.0 | 1,005 | 16% |
| no hint | 143 | 1.18 | 3.39 | 42.6 | 562 | 24% |
| and hops | 158 | 1.11 | 3.13 | 45.9 | 262 | 29% |
| no guesses but orders | 181 | 1.06 | 2.95 | 50.4 | 27 | 42% |
| *stadium:* as it was | 111 | 1.72 | 3.49 | 26.6 | 1,601 | 17% |
| no hint | 117 | 1.60 | 3.42 | 27.6 | 1,177 | 21% |
| and hops | 134 | 1.40 | 3.02 | 31.6 | 453 | 31% |
| no guesses but orders | 164 | 1.30 | 2.79 | 37.6 | 33 | 48% |
| *full rate:* as it was | 19.2 | 1.36 | 2.14 | 2.4 | 7,166 | 35% |
| no hint | 19.3 | 1.34 | 2.14 | 2.4 | 6,891 | 35% |
| and hops | 20.7 | 1.19 | 2.01 | 4.7 | 3,047 | 50% |
| no guesses but orders | 24.7 | 1.11 | 1.86 | 13.1 | 393 | 73% |

The rows with hops, and the full rate's with no hint, were taken without the fading of the opening allowance.

**This is a trade.** Before the third change, below, the model's tail is 8% worse at the full rate, and a fifth worse at a tenth of it, for 13 to 19% fewer bytes and 6 to 13% fewer messages. It pays only where waste is in the readers' way, as it was in the real runs.
**At a tenth of the reads no price has half read:** even the next version of a page is read only 35 to 44% of the time, since the network publishes as often as a station reads.

On small networks only the first change applies. Cells are tail / bytes.

| | with the hint | without |
| --- | --- | --- |
| `homeward`; `festival`; `evening` | 10.2 / 1.34; 20.1 / 1.22; 5.8 / 1.01 | 10.4 / 1.35; 20.2 / 1.22; 5.8 / 1.02 |
| `fog`; `auction`; `fair` | 7.0 / 1.07; 9.7 / 1.34; 18.1 / 1.40 | 7.0 / 1.06; 9.7 / 1.35; 18.6 / 1.40 |
| `rush`; `longtail` | 7.1 / 1.17; 44.5 / 1.14 | 7.3 / 1.17; 44.1 / 1.13 |
| `transit`; `match-night` | 32.1 / 1.42; 15.3 / 1.34 | 32.0 / 1.43; 14.8 / 1.34 |
| `town`; `rides` † | 23.6 / 1.19; 4.0 / 1.15 | 23.4 / 1.19; 4.0 / 1.15 |
| warm: `weekday`; `patchwork`; `longtail` † | 13.5 / 1.17; 41.9 / 1.05; 28.1 / 1.27 | 13.4 / 1.17; 43.2 / 1.05; 28.2 / 1.27 |

† Also without the fading.

## A step that 6% of reads pass

With fewer guesses, 4.7% of the full rate's reads left their site. That is past the 4% at which a step of waiting counted for half, so the small and near guesses, which are read most, were worth least. That share is now 6%.

| | 4% | 6% | 8% |
| --- | --- | --- | --- |
| *full rate:* tail / bytes; left the site; read | 20.6 / 1.19; 4.7%; 50% | 20.1 / 1.19; 3.7%; 52% | 20.0 / 1.19; 3.5%; 53% |
| *stations* | 158 / 1.11; 45.9%; 29% | 153 / 1.12; 44.8%; 31% | 149 / 1.13; 43.7%; 30% |
| *stadium* | 134 / 1.40; 31.6%; 31% | 131 / 1.42; 29.9%; 31% | 125 / 1.46; 28.2%; 29% |
| `homeward`; `festival`; `evening` | 10.4 / 1.35; 20.5 / 1.21; 5.8 / 1.02 | 10.1 / 1.37; 20.1 / 1.25; 5.6 / 1.03 | 10.3 / 1.38; 19.6 / 1.27; 5.5 / 1.03 |
| `fog`; `auction`; `fair` | 7.0 / 1.06; 9.6 / 1.34; 18.6 / 1.40 | 6.9 / 1.07; 9.3 / 1.36; 16.7 / 1.42 | 6.9 / 1.07; 9.3 / 1.36; 16.4 / 1.42 |
| `rush`; `longtail` | 7.3 / 1.17; 44.1 / 1.13 | 6.6 / 1.18; 43.7 / 1.18 | 6.8 / 1.18; 43.5 / 1.24 |
| `transit`; `match-night`; `town` | 32.0 / 1.43; 14.8 / 1.34; 23.4 / 1.19 | 31.9 / 1.45; 15.0 / 1.34; 22.7 / 1.21 | |
| warm: `weekday`; `patchwork`; `longtail` | 13.4 / 1.17; 43.2 / 1.05; 28.2 / 1.27 | 13.3 / 1.18; 43.6 / 1.05; 27.5 / 1.32 | |

It takes a tenth off the tails of `fair` and `rush`, and adds up to 4% to the bytes. At 8% a cold `longtail` pays a tenth more for nothing. CI's growth check has 1.30, where 1.5 fails.
Looking four times as far ahead also sent only 3.4% out at the full rate, but then 46% were read.

## Real processes

A `target` of 72 boxes in 22 sites, with 12,000 objects, 20 reads a second at each box, 20 publishes and no faults, for 90 s on six cores and stream links. Each box kept eight connections, so far requests were relayed.
The builds differ only in the three changes, and took turns. The lab's player was over 2 ms late in every run, so the waits are rough.

| | before, two runs | after, three runs |
| --- | --- | --- |
| MB ahead | 1,133, 1,149 | 547, 525, 491 |
| read | 18%, 18% | 26%, 26%, 28% |
| `sibling`: MB, and read | 209, 211; 11%, 10% | 16, 17, 13; 24%, 21%, 27% |
| MB between sites | 2,723, 2,752 | 2,236, 2,297, 2,229 |
| thousands of requests for chunks | 291, 294 | 247, 247, 249 |
| refusals of chunks | 6,148, 6,204 | 701, 943, 812 |
| % of reads that left the site | 5.7, 5.7 | 6.9, 7.4, 7.8 |
| the boxes' CPU, s | 141, 145 | 135, 144, 149 |
| p99, ms | 103, 105 | 103, 267, 9,681 |
| the lab's links late at p99, ms | 0.9, 2.2 | 0.9, 15, 46 |

**No gain in the p99 or in CPU was shown.** Only the first pair can be compared. The third run shared its cores with other tests, and 435 reads failed in it, all but one of versions whose publish had not ended.
The lab was late in the second too, for a reason that was not found. A third run of the old build was stopped. `listing` still had only 6 or 7% of its bytes read.

**Refusals fell about sevenfold with no change to the read path.** The likely reason is that every site had guessed at a new name at the same moment, and a guess of several chunks is pointed elsewhere once two sites have it.
The next version of a name is still guessed at by many sites at once, so among 500 some refusals will remain.

On 59 sites of one or two boxes, one pair with the first two changes had a p99 of 99 and 100 ms, 1,848 and 1,674 MB, and 14% and 17% read. Such sites dial rather than relay, which the price does not count.

## Crowds, swings and dissolves

These ran once on the final rules, with no promise broken and no read failed. The lab called itself a bottleneck in each. Figures in brackets are one run of 0.3.0's on the same cores.

| | |
| --- | --- |
| 200 KB, rewritten each second, at 10 Mbit/s: the crowd's p99, and other reads', ms | 481 (446); 137 (149) |
| 50 MB at 100 Mbit/s: copies into the median site, and the slowest last byte, s | 1.16; 4.5 |
| the same at 20 Mbit/s, and other reads' p99, ms | 1.07 (1.16); 27.6 (27.6); 107 (125) |
| bytes moved over those served, as demand swings each 1, 4 and 10 s | 0.42, 0.29, 0.19, where an LRU moves 0.41, 0.37, 0.15 |
| copies dissolved among pauses and cuts | 10,056, and no version fell below its floor |

## What failed

- **Grading the hint,** as a site-mate's guesses are graded. Its chances became true by count, and it fetched 708 MB for the stations, of which 9% were read.
- **A least chance that rises with the share of misses.** It had the stadium read 40%, but a cold network never got warm: `homeward`'s tail went from 10 to 15 or 27.
- **An allowance that is earned only by guesses that are read,** which would have half read in the long run. Reads come too long after their guesses: `rush` went from 7.1 to 9.6. With hops it added nothing.
- **32 KB for a chunk's messages, in place of 8.** Again `rush` went to 9.7. With hops, 24 KB sent 6.5% of the full rate's reads out, for 1% of its messages.
- **A higher price on a thin link,** tried only together with that: the stations' tail rose to 170, and a fifth was read.
- **Doing without the fading of the opening allowance,** again. It gained 6% of a cold `longtail`'s tail and cost 3% in bytes, but CI's growth check failed at 1.75. With it that check has 1.23.
  It passes because 250 boxes then guess as little as 1,000, and so miss as often in a cut. It shows no gain for the 1,000.

## The limit

These are the reads that are a site's first of their bytes, in the last minute at the full rate. With no guesses, all but those with a floor copy in the site leave it.

| % of all reads | pages and images | clips and bundles |
| --- | --: | --: |
| a new version of a name that the site has read | 2.8 | 0.0 |
| another of the ten sites has read the name | 7.2 | 1.3 |
| none of them has | 0.2 | 0.5 |
| a seek into the middle | | 0.3 |

**The last two rows, 1.0%, have no sign in the neighbourhood that would single them out.** The clips of the second row have one, but about one guess in five at them is read. So with half of the bytes read, over 2% of reads leave a station,
and the p99 is a far read's wait. At a tenth of the rate the last two rows are 5%, even round the stadium.
