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

The first rules condemned healthy boxes at about 80% load. On a very busy machine the calm p99 was 363, 1,280 and 1,705 ms with trials on, and 121, 140 and 80 with them off. A log of every probe, and the code, showed why.

| cause | change |
| --- | --- |
| A busy box's delay swings tenfold from one probe to the next. Only the controls' latest answers counted, so two were often quick by chance. | A control also counts by its recent peak. |
| With one box of four condemned, two boxes of idle sites were enough to condemn the next. | A site-mate must be among the witnesses. |
| One box's verdict moved its leads at once, and the new misses added load. | It waits for the site, or for two more late probes. The accused invites the others to try it, and counts verdicts as they come. |
| A peer that was often late was tried again with no rest. | Every trial is followed by a rest. |

Counting the judge's own wait for a core as one more control had not helped, and was dropped. The four changes were timed only together.
A fifth came after the timing: a long probe counts once if its witnesses are slow too. Without it, `TestEquallyBusySiteMatesAllKeepTheirRoles` failed once in 42 runs.

16 boxes in four sites, on a quiet machine. Four site-mates share one core, and three of them take 2,240 reads a second each. That is 80% of the highest rate whose p99 was under 500 ms, and keeps the core over 90% busy.
Each run has 9 s with cold caches, which is overload, then 9 calm, then 9 of a fault. The first rules (`ec44a5a0`) and the present ones ran alternately, beside a build with no trials or hedges of leads.
The first run of the first rules had a busy host and did not finish, and is left out. Times are p99 in ms, in the worst 3 s; for a fault, after its first 3 s.

| | no trials | first rules | present rules |
| --- | --- | --- | --- |
| calm: verdicts | | 6, 0, 1, 0 | none in six |
| calm: p99 | 689, 354, 570, 167, 176 | 2,339, 410, 313, 82 | 353, 614, 146, 260, 368, 185 |
| calm: MB between sites | 45 to 49 | 38 to 66 | 44 to 49 |
| cold: times that a box stood aside | | 7 in four runs | 2 in six |
| cold: MB between sites | 82 to 90 | 103 to 155 | 85 to 109 |
| a bad cable | 778, 748 | 174, 82 | 340, 272, 191 |
| a tenth of its CPU | 202, 102, 100 | 432, 83 | 106, 126, 145 |
| light load, a bad cable | | 35, 35 | 36, 36, 35 |
| light load, a tenth of its CPU | | 35, 35 | 35, 35, 36 |

The calm p99 is now within the spread of the build with no trials, which is wide. At 95%, six calm spells had one verdict, and no box stood aside.

The price is a slower verdict in a busy site. The bad cable's box stood aside in every run, but the starved one in only one of three: its 90 ms are no longer than the others' queues.
In overload, a box that is seconds behind an idle site-mate can still be made to stand aside.
With 24 boxes on three cores and 600 publishes at once, three of the six publishers did, and the ledger's lead moved three times, with no leader for up to 0.3 s each.
At light load the first 3 s of a bad cable cost 489 to 625 ms by either set of rules. That is more than the table above had, for a reason not yet found.

One run with all five changes, at 1,400 reads a second each on a busy machine, had no false verdict: 113 and 51 ms when calm, 88 with a bad cable and 80 with a tenth of a CPU.

One box's process ended during a CPU fault in an early run, and its log was lost. No later run has repeated that.

### A quicker verdict

In a busy site a bad cable took 3.5 to 4 s to condemn. Probes were spaced by half of the worst delay even while each was late, and counted once if the witnesses had any queue.
Now a late probe is followed within about 100 ms, and counts twice at eight times the witnesses' delay.

Four site-mates shared one core, 70 to 80% busy, and three took 1,200 reads a second each. Cells are their worst p99 in ms, in three runs.
The one run before the change was 90% busy, so it is no fair comparison: its bad cable cost 906, 563 and 184.

| | seconds 0 to 3 | 3 to 6 | 6 to 9 |
| --- | --- | --- | --- |
| calm | 56, 62, 57 | 56, 56, 56 | 56, 56, 57 |
| a bad cable | 749, 715, 677 | 82, 184, 81 | 81, 80, 79 |
| a tenth of its CPU | 86, 92, 81 | 80, 98, 79 | 80, 80, 79 |

The slow box stood aside in all six faults, and no healthy box was condemned.

## A thin venue

Four venues, one at 4 Mbit/s, and 40 publishes of 10 MB. The slowest took 284 and 240 ms in two runs, against a median of about 105 and a slowest of 188 with no cap. One in six had taken 23 s.
The first twenty or so each paid about 80 ms for the race, until probes had condemned the box.

## Wrong turns

- Racing the same first chunks to every holder sent 1.05 copies over the publisher's uplink. A different share for each sends 1.00.
- With every late probe counting once, a bad cable took 2.2 to 2.8 s to condemn. Counting long ones twice, and skipping the first lone probe, made that 0.8 to 1.3.
- A probe sent straight after a late answer finds a starved box running. It now waits a random moment.
- Testing a disk twice before reporting took longer than the fault.
- A price of a quarter of the usual load did not keep publishes off one slow box of four, since the other three are then a third over.

A straggler is probed with as many bytes as it was late with, since a thin link answers a ping promptly.

The fetch machine still remembers who has ignored it, and silence is still timed by the queues that answers meet. The first catches a box that answers probes and withholds chunks.
The second decides what is out of reach, where a mistake gives an old version.

## The details, as built in 0.4.0

An answer far later than the site's usual starts a [trial](../internal/transport/liveness/trial.go): that site-mate is probed repeatedly, beside three others as controls.
So one pause costs no role, a box that is itself slow blames nobody, and one quick thief discredits nobody. A verdict lasts from 5 s to 5 minutes, and no box condemns over half of its site.
