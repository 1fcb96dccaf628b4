# Going round a slow box

**Problem.** Any byte cleared a suspect, so a box with a bad cable kept every role, and cost its site-mates twenty times what a paused one did.

**Decision.** Lateness only starts a trial, and paired probes give the verdict. A box that its site-mates condemn tells everybody itself. [The design](../docs/design/slow-boxes.md) has the rules.

| option | why not (reasoned about, and not built) |
| --- | --- |
| Rank site-mates by how long their chunks take | A lead's time includes its own source's. Each box would rank differently, and a quick thief would win. |
| Compare averages of past traffic | They are of different moments, so a box's own stall is blamed on whoever it asked last. An outlier gets no traffic to clear it. |
| Each box judges only itself | In time it takes its own bad cable for the distance. |
| Measure every link's speed beforehand | It costs uplinks all day, and misses one that has just thinned. |

## Light load

24 boxes in six sites, on eight cores of a quiet machine. The three healthy boxes of one site take 1,200 Zipf reads a second of 20,000 objects of 16 KB.
Figures are their p99 in ms, in the worse of seconds 3 to 6 and 6 to 9 of the fault. Three runs of each, alternately, against `d1eb6364`. The new build has other changes too.

| a site-mate has | before | after | in the first 3 s | MB between sites, before | after |
| --- | --- | --- | --- | --- | --- |
| no fault | 26, 26, 26 | 26, 26, 26 | | 46 to 47 | 45 to 51 |
| 100 ms each way and 1% loss | 726, 712, 723 | 36, 35, 35 | 63, 205, 141 | 44 to 46 | 52 to 53 |
| a tenth of its CPU | 113, 119, 108 | 38, 35, 38 | 40, 50, 52 | 36 to 37 | 45 to 46 |
| 300 ms for each read and sync | 37, 38, 35 | 35, 33, 35 | 37, 33, 35 | 46 to 47 | 43 to 45 |

A paused site-mate costs 35 ms, so that is the floor. The extra bytes are the slow box's share of the cache, fetched again.
The disk's row owes nothing to a verdict, since none was reached. Under this load the injected delay seems to stall the whole process for seconds, and an odd publish still takes 700 to 900 ms.
Under the fault check's load the same delay was found in 2.3 s.

## Near saturation

Four site-mates shared one core of a very busy machine, at 1,800 reads a second each, about 80% of what they carried. The same build was run with trials and hedges of leads on and off.

| | off | on |
| --- | --- | --- |
| no fault | 121, 140, 80 | 363, 1,280, 1,705 |
| a bad cable | 750, 1,240, 772 | 972, 111, 782 |
| a tenth of its CPU | 103, 178, 180 | 89, 112; in the other run a box's process ended, and its log was lost |

**This is not good enough.** The noise is large: one warm-up with trials off had 1,653. But in two of the calm runs healthy boxes were condemned, and 49 to 58 MB crossed between sites in place of 34 to 39.
A verdict, right or wrong, adds misses to a site that has no room for them. Counting the judge's own wait for a core as one more control did not stop that, and was dropped.

## A thin venue

Four venues, one at 4 Mbit/s, and 40 publishes of 10 MB. The slowest took 284 and 240 ms in two runs, against a median of about 105 and a slowest of 188 with no cap. One in six had taken 23 s.
The first twenty or so each paid about 80 ms for the race, until probes had condemned the box.

## Wrong turns

- Racing the same first chunks to every holder sent 1.05 copies over the publisher's uplink. A different share for each sends 1.00.
- With every late probe counting once, a bad cable took 2.2 to 2.8 s to condemn. Counting long ones twice, and skipping the first lone probe, made that 0.8 to 1.3.
- A probe sent straight after a late answer finds a starved box running. It now waits a random moment.
- Testing a disk twice before reporting took longer than the fault.
- A price of a quarter of the usual load did not keep publishes off one slow box of four, since the other three are then a third over.

The fetch machine still remembers who has ignored it, and silence is still timed by the queues that answers meet. The first catches a box that answers probes and withholds chunks.
The second decides what is out of reach, where a mistake gives an old version.
