# overload-outlasts-its-flood: starved boxes take 40 s to get over a flood, and refuse a few reads after their limit has gone

**Found by** `lab/scale`, [once its judge was made stricter](../after-an-overload.md#the-prices-once-more).

**Showed.** 150 simulated boxes, each with a tenth of a core, were flooded for 30 s. Their usual p99 was back 40 s later, where the aim is 30. And 7 patient reads were refused over 2 s after their box's gate had lost its limit. No answer was wrong.

**Cause.** Reads that were shed try again eight at a time, and those eight may all be waiting for other boxes. One that got no turn was refused by a box that had room for it.

**Fix.** Such a read is tried once more, unless the gate has a limit. In one run that left 2 refusals.

Once the gate has no limit, a read now keeps its turn for only 10 ms. Among 30 boxes that took the late refusals from 4 to none, and there were none among 60, in one run each.
Sixty-four turns also ended them, but had held reads try again too often during the overload.

**Open.** The usual p99 is back in 30 s among 30 boxes, and **35 s** among 60. Each box is sent 18,000 reads, and a hit costs it about 2 ms, or a refusal at three boxes 3 ms.
So the flood is at least 40 s of work, whatever the box does, and its clients wait 30 s for it. 150 boxes took 40 s too, and broke no promise.

Holding 16 shed reads in place of 512 was tried, to refuse sooner. Among 30 boxes the backlog ended no earlier, about 25 s after the flood, and twice as many reads ran out of time.
It lies before the gate, in requests that have yet to be read, and a box can't refuse one without reading it. A few reads that come just after the flood still wait behind it, for up to 25 s.
The judge now excuses a refusal only while the gate has a limit. Both of those runs broke no promise by it.

With [one queue for held reads](../lateness.md), 30 boxes took 45 and 35 s, and 0.3.0 took 30 and 35 s on the same two seeds. The backlog ended at the same time or one step later, and the rest is a p99 that stays near its limit.

**Test.** `TestAShedReadThatGetsNoTurnIsNotRefusedOnceTheOverloadHasEnded` in `internal/read/delivery` fails without the fix. `TestKnownIssueStarvedBoxesGetOverAFloodInTime` in `lab/scale` is expected to fail.
It excuses only a recovery in 35 or 40 s. It takes 24 GB and some minutes, so it runs only with `-large`.

**Cost.** At most one more try for a patient read.

**Attack.** After the fix for [crowd-shuts-newcomers-out](crowd-shuts-newcomers-out.md), an independent check had too little memory to finish a run of 150 boxes. So it simulated fewer, with that fix and without.
The usual p99 was back in 30 s among 30 boxes, in one run of each, and in 35 s among 60. In four runs of 60, 8, 16, 3 and 3 reads broke `visible` with the fix, and 2, 0, 0 and 5 without.
Those that were printed had run out of time. So the bug shows among 60 boxes too, in 9 GB, and these runs are too few to say whether it has grown.
