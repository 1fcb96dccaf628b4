# Earlier audits

The independent checks before [the last](closing-audit.md), newest first. Each describes its own commit.

## The checks of eaf215f and bdffe1c

**Both passed, with no violation of any promise.** Each run was made once. The fault check kept its default seed, and
the simulation had fresh ones.

| commit | the fault check | the simulation | [the choked town](closing-audit.md#the-choked-town), seed 307 |
| --- | --- | --- | --- |
| `eaf215f` | 2,557,083 reads and 38,170 writes, through 934 kills, 347 pauses, 174 cuts, 84 wipes and 31 old disks | 2,000 seeds, and 300 with `-chains` | 447,878 reads; 5,319 failed, all at the site that was killed. The longest wait was 23 s. |
| `bdffe1c` | 2,573,135 reads and 38,417 writes, through 1,104 kills, 356 pauses, 162 cuts, 86 wipes and 43 old disks | 1,000 seeds | The same counts. |

| what they found | what became of it |
| --- | --- |
| **A choked uplink brought back an old version.** The question whether a large version is in reach had one second, and queued behind the readers' starts. | Fixed (`6f49429`). `TestAChokedUplinkIsNoReasonToServeAnOldVersion` failed three times of three before. |
| **A pause passed for a flood.** The town's box that was paused for 13 s shed 1,816 tries, with CPU to spare. | Fixed (`bdffe1c`), at the cost of the next row. |
| **A flood passed for a pause.** With every box paused for a flood's first 2 s, goodput was 0.29 of capacity, against 0.69 on `eaf215f`. 13,152 riders gave up, and no answer was wrong. | [Fixed since](../overload.md#a-flood-that-begins-in-a-pause), and now a fault test. |
| **Behind a choked uplink, each silent holder costs up to 10 s.** In simulated time, a read waited 20.5 s for the old version that was on its own box. | Not fixed. |

Two changes made tests gentler. The lab preloads fewer objects at once (`eab2c8d`, `f7ef05d`), so no run now has a large
burst of publishes. And a step of `TestAFloodThatWaitsInTheSocketsIsSeenThoughNoTimerIsLate` stopped showing that a few
late reads are no flood; the check wrote one that does.

## The check of d9bfee2

This describes commit `d9bfee2a7963b4a197492ba20d1ac2c208712075`, as it was then. Each run was made once, and the fault
check and the simulation were unchanged.

**It passed, with no violation of any promise.** It is the first of four such checks to pass.
[The one before](#the-check-of-5f219b5) found four bugs: three are fixed, and **one is only narrowed.**

| command | what it did | result |
| --- | --- | --- |
| `lab/faults/check` | 2,613,483 reads and 37,640 writes, through 1,058 kills, 330 pauses, 167 cuts, 90 wipes, 36 old disks and 109 spells of rot: 6,673 s of faults | Passed: every scenario, and all 17 storm-ridden networks. |
| `go run ./lab/sim/soak -first 7310000 -seeds 2000` | The seeds of the check before: 55 simulated hours, 71,090 publishes, 43,021 live copies let go | Passed, 7311788 included. |
| the same with `-chains -first 7320000 -seeds 300` | 11 simulated hours, 16,807 publishes, 1,554 of them large | Passed. |
| the same with `-first 8450000 -seeds 2000` | Fresh seeds: 55 simulated hours, 71,850 publishes, 43,678 live copies let go | Passed. |

They ran side by side on 32 cores, with the experiments below. The fault check noted no stall of its own. The lab's
storm and `.ci/run` were not part of this check.

| promise | times tested by the fault check | violations |
| --- | --: | --: |
| 1. *Saved:* an acknowledged version is on three boxes in two sites. | 22,543 | 0 |
| 2. *Exact:* a read gets a published version's bytes, or a refusal. | 2,597,518 | 0 |
| 3. *Forward:* no client goes backwards. | 1,128,965 | 0 |
| 4. *Visible* in 10 s, and old versions are served through a cut. | 1,865,712 | 0 |
| 5. *Placement* never takes a version below its floor, however briefly. | 19,686 | 0 |
| 6. *Ordered:* numbers rise, and conditions are exact. | 63,713 | 0 |
| 7. *Candid:* stale answers are marked, and with no faults no others are. | 179,652 | 0 |
| 8. *Repaired* in 60 s, settling at three copies. | 14,013 | 0 |

[The longer list of promises](#the-promises) was held against the README and GUARANTEES.md again, and lacks none. One
pass had little slack: with every site flooded, goodput was 0.58 of capacity, where the test asks for 0.5.

### What became of the four bugs

| bug | state | how that was checked |
| --- | --- | --- |
| [A stolen holder can swallow a publish.](#a-stolen-holder-can-swallow-a-publish) | **Fixed** (`1d1138c`). Only a publish has its upload's identity. Any other request's is hashed. | The new test passes, and without the fix loses five publishes of five. By reading, a thief can't learn another request's ID in time either: proposals pass only through trusted boxes. |
| [The cap on dials hides a holder.](#the-cap-on-dials-starves-a-reachable-holder) | **Fixed** (`a2f0d50`), by taking out the cap and its test. The mesh is exactly as it was before. | The same experiment had 40 of 40 answered, at every rate. It is not kept as a test. The [storm of dials](../scale.md#a-cap-on-dials) behind a cut has no cure again. |
| [A leader wakes too slowly.](#a-leader-wakes-too-slowly) | **Fixed** (`8bf8970`). For a second after waking, the scout's rounds are 250 ms apart. | Its scenario passed. Of 30 more leaders that were paused for 17 s, the slowest caught up in 0.53 s. Only that scenario guards the fix, and it meets the race by chance. |
| [Three pauses pass for starvation.](#three-pauses-pass-for-starvation) | **Narrowed** (`70e0fff`). A calm run of 0.9 s starts the count again. | The new test fails without it. Seed 7311788 draws the same pauses, and passes with this fix alone; but also with only the one above, so the seed no longer guards it. |

**What is left of the last,** by reading: three pauses with less than about 0.9 s between them still count as
starvation. So do three with up to 2 s between, on a machine so busy that the box runs 20 ms late in the gaps. Until it
hears from a leader, or for 2 s after the last pause, such a box answers 503 even for what it holds. That is a refusal
and never a wrong answer, but promise 4 says that old versions are served. No run here failed by it.

**One test was changed** (`d9bfee2`). `TestADeposedLeaderCannotSeatAVoterThatLostItsDisk` now waits up to 10 s for the
election before the publish that sets its scene. It is **as strict** about what it guards: with the barrier taken out of
the product, the old form and the new both failed 20 cases of 20, and with it in, the new form passed 100 of 100. It no
longer happens to demand an election within 4 s, which is not promised.

### What no check covered

- **Refusals, deletions and cookies above 72 boxes,** and so anything that uses detours. Only the lab runs there, and it
  doesn't judge why a read was refused. [SCALE.md](../../docs/SCALE.md) says how far that has gone.
- A thief who knows the protocol. The tests' thief sends garbage and plain forgeries. It doesn't abuse the requests that
  it is allowed, or lie as a carrier of detours.
- Overload together with kills, cuts or lost disks, and moves of floor copies on capped links.
- HTTPS and HTTP/2 under faults, a clock that stands still through a pause, and an upgrade between two different
  releases.

## The check of 5f219b5

This describes commit `5f219b515979e40a304726518265de7b69fb69ee`, as it was then. Each run was made once, and no test
was changed.

**Through kills, pauses, cuts and lost disks, no version was lost, no wrong byte was served, and no client went
backwards. But the check did not pass.** One scenario of the fault check failed, and one seed of the simulation; both
cost a reader a refusal or a stale answer for a second or two. Reading the code found two more bugs, and the first of
those was serious.

### The runs

They ran side by side on 32 cores, with the experiments below, at load averages up to 42. The fault check noted no stall
of its own.

| command | what it did | result |
| --- | --- | --- |
| `lab/faults/check` | 2,596,204 reads and 38,395 writes, through 1,062 kills, 335 pauses, 180 cuts, 83 wipes, 29 old disks and 117 spells of rot: 6,250 s of faults | **Failed,** in `TestPausedForAMinuteAcrossAPublishAndAskedAtOnce/leader`. Every other scenario passed, and all 17 storm-ridden networks. |
| `go run ./lab/sim/soak -first 7310000 -seeds 2000` | 55 simulated hours, 70,983 publishes, 43,232 live copies let go | **Failed,** in seed 7311788. |
| the same with `-chains -first 7320000 -seeds 300` | 11 simulated hours, 16,724 publishes, 1,549 of them large | Passed. |
| `tidewater-lab generate storm --boxes 30 --seed 60413`, then `run` | 1,000 reads a second over capped links, with a pause, kills, a wipe, an old disk, rot and a cut | Passed. None of 120,745 reads or 118 publishes failed. The p99 wait was 32 ms, or 21 ms at live boxes. |

### The promises

The lab's record was judged again by a separate script, which shares no code with the lab. Its counts include the lab's
probes and preload.

| promise | times tested by the fault check | violations | times tested in the lab's record | violations |
| --- | --: | --: | --: | --: |
| 1. *Saved:* an acknowledged version is on three boxes in two sites. | 23,160 | 0 | 238 when acknowledged; 5,238 at the end | 0 |
| 2. *Exact:* a read gets a published version's bytes, or a refusal. | 2,580,125 | 0 | 124,377 | 0 |
| 3. *Forward:* no client goes backwards. | 1,123,140 | 0 | 1,710 | 0 |
| 4. *Visible* in 10 s, and old versions are served through a cut. | 1,848,790 | 0 | 113,241 | 0 |
| 5. *Placement* never takes a version below its floor, however briefly. | 17,471 | 0 | none: no floor copy was let go | |
| 6. *Ordered:* numbers rise, and conditions are exact. | 65,494 | 0 | 5,238 | 0 |
| 7. *Candid:* stale answers are marked, and with no faults no others are. | 166,731 | 0 | none: no answer was 10 s behind | |
| 8. *Repaired* in 60 s, settling at three copies. | 12,989 | 0 | 828, the slowest in 13 s | 0 |

The scenario that failed asks for more than those eight. In the simulation, promise 4 had **four violations**, all at
one instant, among 164,436 reads that a box's own floor had to cover. The script takes the lab's word for the bytes, and
checks their name, number, length and time. At first it accused two closing reads of being old; those ask by
`?version=N`, so the script was wrong.

The documents promise more. These have tests, which `.ci/run` runs and this check did not, except where it says so:

| promised in | what | checked by |
| --- | --- | --- |
| README, GUARANTEES | Overload costs only time or refusals. A missing floor is made again from a demand copy. A service's reads don't go backwards. | The fault check, which passed them. |
| GUARANTEES, API | Demand draws a clone in 20 s, a service in 30 s and a floor copy in 60 s. A runaway gets 502 or 504. `--disk-mb` holds. `dev` keeps its data. | The tests that [GUARANTEES.md](../../docs/GUARANTEES.md#checked-elsewhere) names. Every test that the documents name exists. |
| API | Names, headers, ranges, conditions, refusals and listings; nothing is published after a 4xx; tokens' rights; the admin port; S3. | `internal/api/...`, `TestBadRequestsAreRefusedClearlyAndChangeNothing`, `TestS3Tools` |
| CUSTODY | Synced before the acknowledgement. Step back, count, delete. Bounded repair, and none for a short outage. Abandoned uploads go. Drains keep the floor. | The simulation and the fault check; `TestPowerIsCutAtEachStepOf…`, the Spin model, `internal/custody/publish`, `TestDrainsUnderLoad…` |
| LEDGER | A voter with an old or empty disk catches up before it votes. A request takes effect once. A 404 is confirmed. Dead voters are replaced. Retention and recovery. | The simulation and the fault check; `internal/ledger`, `TestAnOperatorRecoversFromTheLossOfMostVoters` |
| SECURITY | A stolen ordinary box can't publish, delete, forge, pose as another or learn a token. Revocation, renewal, and limits on connections. | `internal/box`, `internal/transport/identity`, `internal/transport/mesh`. **They missed the first bug.** |
| the aims | Flash crowds don't fill the links, and copies don't ping-pong. | Only measured, by the `match` and `swing` [benchmarks](../../docs/BENCHMARKS.md). |

### The four bugs

#### A stolen holder can swallow a publish

The ledger remembers each request's result under its ID and ticket, and a publish's ID is its upload's. A holder is told
both before the commit. An ordinary box may propose a few things about itself, such as a drain, and may give them any
ID. If it uses the upload's, the ledger takes the real publish for a repeat, and reports the thief's success. **The
client gets 201, and the version never exists.**

On four real boxes, with the thief of `internal/box/stolen_test.go` doing that at each seal, five of five publishes were
acknowledged under numbers that were no version. Four of the names then read as 404, and one as the version before. It
needs a stolen box that is chosen as a holder; no crash or cut can do it. It is as old as the ledger.

Refusing `Record.Upload` in anything but a publish was not enough, since `Command.ID` does as well. Hashing every ID but
an upload's, in `Command.Request`, stopped both.

#### The cap on dials starves a reachable holder

Above 161 boxes, a read's calls that have no detour dial 32 strangers at a time (`c8ffde8`). A dial across a cut keeps
its turn for 1.4 s, so 23 end each second, and a read gives a box one second, its wait for a turn included. Real meshes
in simulated time, with one reachable cold holder asked 40 times:

| calls a second to silent strangers | 10 | 20 | 30 | 50 | 100 |
| --- | --: | --: | --: | --: | --: |
| answered, with a detour to the holder | 40 | 40 | 40 | 40 | 40 |
| answered, with none | 40 | 40 | **1** | **0** | **0** |
| the same, without the cap | 40 | 40 | 40 | 40 | 40 |

One search asks up to 192 boxes, so such rates are to be expected behind a cut. The holder is then taken for silent, and
the read gets an older version, marked stale, or 503; that last step was read, and not run. Publishes, the count before
a deletion and the ledger are never held, so the floor is safe.

#### A leader wakes too slowly

The leader was paused for a minute, and woke with reads waiting. After the 700 ms that they wait, it gave the old
version, marked stale, and 503 for a new name. The scenario demands the new versions. Its first fresh answer came
1.004 s after it woke.

A box that wakes asks around at once, over connections that the others have closed meanwhile. A follower's poll fails
too, which hurries the next round. A box that thinks that it still leads has no poll, and waits a whole second. So it is
a race in the product, and not a busy machine. On idle networks, **6 of 90** leaders that were paused for 17 s took 1.1
to 1.2 s to catch up, and the rest under 0.6 s. With the scout's rounds 250 ms apart for the first second, none of 90
took over 0.53 s.

#### Three pauses pass for starvation

`go run ./lab/sim/soak -seed 7311788` tells the story. A box was paused for 5.1, 2.1 and 1.8 s, with 1.0 and 1.5 s
between. Three stalls so close together are what [makes a box starved](../overload.md), and amid other faults it had no
fresh word from a leader. So it refused four names of which it had a floor copy. That lasts until 2 s after the last
pause, or until a leader is heard.

The rule is deliberate: a box can't tell such pauses from a lack of CPU, and
`TestBoxesThatRunInSnatchesServeNothingTooOld` needs it. But the promise says that old versions are served, and its
stated limit named only CPU. The checker was left unchanged, and that seed failed.

### The changes before it

The product's changes from `67aefbf` to `5f219b5` were read. Apart from the cap on dials, none puts a promise at risk.

| change | verdict |
| --- | --- |
| An ordinary box may remove itself. | Sound. The name is held against its certificate, it can't announce itself back, and it can still be revoked. An honest drain empties its floor first. A thief that leaves without doing so is one lost disk, which is repaired. |
| A listed voter says sooner that it has no vote; shared handlers; staggered flushes; a third thread; the price of a pull. | Sound. None changes what is voted for, acknowledged or deleted. |
| A shorter queue in overload. | It refuses sooner, with a 503. The flood's goodput was 0.77 and 0.94 of capacity, where the test asks for 0.5. |
| *Test:* the flood's rates go by its core's time (`51123a9`). | **As strict on a core of its own,** as here: 29.9 s of 30. On a shared core it offers fewer reads by the wall clock, but still eight times capacity, under the same bound. The busy loops keep that clock running, so idle boxes gain nothing. Whether sharing caused the old form's failure remains unproved. |
| *Test:* the lab's 416 (`31930e0`). | **Stricter.** The client refuses all that it did, and the checker now also asks whether the excusing publish had begun. |
| *Test:* the lab's flush before a common start (`7499d3f`). | **As strict.** No checker or deadline changed, and a machine that is late still gives up. A flush that runs on can only slow the run. Its error is then lost, and the warning is on the screen but not in the report. |

One unit test is flaky. `TestADeposedLeaderCannotSeatAVoterThatLostItsDisk` failed 3 of 400 cases, each while setting
its scene: a publish just after the leader was paused got 503. What it guards never failed.

## The first two checks

The fault check had been run independently on `ae9e04f7a5f6673c140c78515a101f7e5b7f9876` and [again](#the-repeat) on
`9fbf328`. **It failed both times,** each time in one of its fourteen storm-ridden networks, though no version was lost
and no wrong byte served. In the first, a network [ended with no leader](#the-failure), which has since been mended. The
repeat had one violation of promise 5, by a look at the disks that was later
[shown to be faulty, and replaced](../last-look.md). Both networks passed on `5f219b5`. What follows describes those
commits, and ends with [a review](#a-review-of-the-later-changes) of the changes up to `67aefbf`.

### The first check

They shared a machine of 32 cores with each other and with other work, at load averages up to 50.

| command | what it did | result |
| --- | --- | --- |
| `lab/faults/check` | 2,173,317 reads and 31,001 writes, through 860 kills, 309 pauses, 182 cuts, 80 wipes, 37 old disks and 96 spells of rot: 5,400 s of faults | **Failed.** Every scripted scenario passed, and 13 of the 14 networks of `TestSoak`. |
| `tidewater-lab generate storm --boxes 30 --seed 977`, then `run` | 1,000 reads a second over uplinks of 200 Mbit/s and up, with a pause, kills, a wipe, an old disk, rot and a cut | Passed. None of 75,205 scored reads failed. Four publishes were refused, all behind the cut. The p99 wait was 53 ms, or 23 ms at live boxes. |
| `go run ./lab/sim/soak -seeds 500 -jobs 6` | 14 simulated hours, 17,846 publishes, 11,174 live copies let go | Passed. |

The lab's history was checked again by a separate script. All 120,185 answered reads named an acknowledged publish, none
lacked a version that was 10 s old, none of 1,521 pairs of reads went backwards, and every version ended with its floor.
That run let no floor copy go, so it says nothing of promise 5.

| promise | times tested by `lab/faults/check` | violations |
| --- | --- | --- |
| 1. *Saved:* an acknowledged version is on three boxes in two sites. | 18,500 | 0 |
| 2. *Exact:* a read gets a published version's bytes, or a refusal. | 2,164,186 | 0 |
| 3. *Forward:* no client goes backwards. | 929,045 | 0 |
| 4. *Visible* in 10 s, and old versions are served through a cut. | 1,522,174 | 0 |
| 5. *Placement* never takes a version below its floor. | 13,402 | 0 |
| 6. *Ordered:* numbers rise, and conditions are exact. | 52,440 | 0 |
| 7. *Candid:* stale answers are marked, and with no faults no others are. | 169,618 | **4,594** |
| 8. *Repaired* in 60 s, settling at three copies. | 12,171 | 0 |
| Publishing resumes when the faults end. | after every storm | **1** |

The documents promise more: the form of every answer, deadlines for clones and services, the disk budget, drains,
retention, S3, and what a stolen box can't do. [GUARANTEES.md](../../docs/GUARANTEES.md) and
[SECURITY.md](../../docs/SECURITY.md) name tests for most of those, which were not run again here.

### The failure

`TestSoak/2_4x2`, seed 1: eight boxes, all trusted. From the record and the boxes' logs:

| at | |
| --- | --- |
| 128 s, 136 s | One voter's disk is wiped, and another's is replaced by an old one. Neither can vote until a leader gives it a new seat. Cuts and kills keep any leader out. |
| 205 s | The storm is over. The other three elect a leader, a publish is acknowledged, and every box is ready. The next storm begins. |
| 206.7 s | The leader is killed, 1.6 s into its office. It had begun to remove the empty seats, and had filled neither. |
| 243 s | A third voter's disk is wiped. |
| 307 s to 380 s | Nothing is broken, and there is no leader. Two voters sit, and three wait for a new seat. |

Publishes got 503. Reads went on, with the right bytes, but all marked stale: those are the 4,594 violations. The floor
was whole on the disks. The test stopped there, so it did not read every version back.

To the ledger, three of five voters' disks were gone at once, and for that the documented answer is
[`tidewater recover`](../../docs/guides/recovery.md), which was not tried on this network. So it stopped, as it is meant
to, and didn't guess. But the losses were nearly two minutes apart, and between them the network had looked well. **A
voter's disk counts as lost until the box has a new seat, and neither `/readyz` nor a successful publish shows that.**

The test is unchanged, and was not run again on that commit. Two remedies were reasoned about, and `9fbf328` took the
second: let a box with a lost disk take its old seat back once it has caught up under a leader, with no change of
members; or keep it from being ready until it is seated. The first has
[since been built too](../ledger-voters.md#taking-a-seat-back), and the wait now has tests, a metric and an alert.

### Tests that were changed after they failed

| change | verdict |
| --- | --- |
| The simulation accepts 503 for a name that was deleted and then published again out of reach. | **Right in substance, but too wide.** The box knows that the name exists, so a 404 would be a wrong answer. But the checker never asked whether the new version *was* out of reach. It does now, and 1,500 seeds from 40,000 passed. The exception is a real limit on promise 4, and GUARANTEES.md states it. |
| It doesn't count a copy that was made during a read. | Justified. The promise needs a copy in reach for 10 s, and the checker still asks for less than that. |
| It takes a record from the box that served it. | Justified. The record is still held against the publish and against every other box. |
| It copies a ledger's files at the kill; it treats a drain as a fault. | Justified. Both correct the simulated world, and no checker of a promise. |
| `TestTwoDisksAreLostAtOnce/3x1` runs `tidewater recover`. | Justified, but it asks for less: three boxes that lose two disks don't publish again by themselves. Nothing had promised that, though recovery.md said so for three voters only after the failure. The test still demands the floor in 60 s, with no leader, and every acknowledged version. Its first form was never committed. |
| The test of a voter that missed its promotion went from 7 s to 15 s. | Not justified, and already put back, with a fix. |

Three more had been trimmed, with no sign that they had failed: the ledger's `TestStorm` from four seeds to three, the
keeper's fifty holders from three to one, and its bounded rate of repair from 100 objects to 80. All are restored, and
pass. The test now called `TestAColdSiteFetchesOnceHoweverManyOfItsBoxesAsk` was widened by one piece when the design
changed; it tests cost, and no promise.

Three more were read later, by someone who had not written them:

| change | verdict |
| --- | --- |
| `harness.OnFloor` reads each disk once for all objects (`bce4240`). | **The same rule:** exact bytes, on three different boxes in two sites, with the same second look. Where sizes differ, one object's disks are now read further apart in time, so a moving copy is a little likelier to be counted at both ends; but the whole check is far quicker, and so runs more often. Neither form sees a short dip. |
| The thief in `stolen_test.go` doesn't answer `KindDetour` (`91579c0`). | **As strict.** The mesh had just taken that kind, and panics at a second handler. The thief still throws garbage of that kind, and no box in so small a network sends it a detour. So a carrier that lies is not tested there, and never was. |
| `Player.ExpectAll` (`4f84ad6`). | **As strict for bytes, and slightly less so for 416.** It applies only across machines. A client now recognises the bytes of every future publish, but `checkExact` still fails a read that ended before its publish began. A 416, though, is excused by any expected publish of the name that is too short and has the stated size, and nothing checks its time later. That was so for the next 8,192 events, and then for the whole run. **Since closed:** the row of a 416 now names the earliest publish that would excuse it, and `checkExact` fails the read if that one had not begun, on one machine or many. |

### Other checks, on earlier commits

These came before the last changes to sockets, scent and pacing.

- **The interface, from outside.** About 100 requests to `tidewater dev`, by curl and on raw sockets: odd keys, ranges,
  conditions, pipelining, split and smuggled requests, and each kind of client memory across a cut. None broke
  [api.md](../../docs/reference/api.md). Two surprises: `?version=N` for a number a little ahead of the ledger gets 503,
  not 404; and a request that isn't valid HTTP gets a plain 400, not `application/problem+json`.
- **Ordinary boxes and S3, under faults** (`ee3721e`). `TestSoak` was patched so that only each site's first box was
  trusted, and some readers used the S3 port. Three networks of 10 to 15 boxes went through three storms each: 246,343
  reads, 101 kills, 24 pauses, 18 cuts, 11 wipes, and no violation. No old disk was drawn. The patch was not kept.

**Later, the operator's guide was followed by hand,** on four boxes. Its own example of a drain failed: an ordinary box
handed on its copies, and was then refused leave to take itself off the roster. Every test of draining had used trusted
boxes. A box may now remove itself, and `TestAnOrdinaryBoxIsDrainedWithAMaintainersToken` fails without that.

### The repeat

`lab/faults/check` on commit `9fbf328`, once, with the default seed, to its end. No test changed between `ae9e04f` and
that commit. It made 2,188,354 reads and 32,927 writes, through 804 kills, 310 pauses, 143 cuts, 77 wipes, 36 old disks
and 104 spells of rot: 5,546 s of faults. The test noted no stall of its own.

**It failed.** Every scripted scenario passed, and 13 of the 14 networks of `TestSoak`, `2_4x2` among them.
`TestSoak/12_5x2` did not. The seed fixes choices but not timing, so the pass of `2_4x2` doesn't prove that the same
sequence recurred.

| promise | times tested | violations |
| --- | --- | --- |
| 1. Saved | 20,049 | 0 |
| 2. Exact | 2,176,559 | 0 |
| 3. Forward | 952,216 | 0 |
| 4. Visible | 1,543,679 | 0 |
| 5. Placement | 14,190 | **1** |
| 6. Ordered | 56,860 | 0 |
| 7. Candid | 138,866 | 0 |
| 8. Repaired | 14,101 | 0 |
| Publishing resumes when the faults end. | after every storm | 0 |

**The violation.** `s3-0` let go of version 26 of `shelf/0`, "and left it only on [s2-0 s1-0]". It had three copies at
417.00 s, nearly 15 s after the last fault ended. The next look at the disks, the test's last, ran until 417.38 s and
found two. That look hashes every file, one disk after another, while the boxes still run, and two other copies had
moved in the second before it. A copy that moves from a disk not yet read to one already read is missed on both. Any
other look is put right by the next, but the last has none. That fits the record, but no third copy was seen, so **a
real dip below the floor is not ruled out**. The test was neither changed nor run again. To settle it, the last look
should be taken with the boxes stopped, or be followed by another, and someone else should check that change.
[What came of that](../last-look.md) has an entry of its own.

**The change, `9fbf328`,** was read. While there is a leader, a voter that isn't voting answers 503 at `/readyz`. It
touches neither votes nor reads.

- It warns, and doesn't make the ledger survive more. The soak waits for `/readyz` between storms, so the next storm now
  waits for the seats, as an operator should. The same three losses with no such wait would still stop publishing.
- With no leader, a box that has no seat still says that it is ready. The `ready` metric and the box's health don't show
  the wait.
- It has no test of its own. A load balancer that follows `/readyz` also keeps readers from that box meanwhile.

**The tightening of `lab/sim/answers.go`** (`af8aa05`) was read too, and is at least as strict: it excuses a refusal
only where the old rule did, and only if a version published after the deletion has no copy in reach. That may be any
such version, and need not be the newest.

### A review of the later changes

An independent check read the changes from `88a4efc` to `67aefbf` that could touch a promise, and every change to an
existing test or checker. It did not repeat the fault check. **It found no way to lose a version, serve a wrong byte or
give a number twice.** It met two lesser bugs, one test had become looser, and three limits were missing from the
documents.

#### Taking a seat back

Until the box sits down, Raft has seen nothing unusual: one member is silent. So Raft's own guarantee holds for the
barrier, through any change of seats: no later leader lacks it. What the box forgot was all for logs without it. The
[argument](../ledger-voters.md#taking-a-seat-back) had left one step unsaid, that the barrier is committed in its own term.
The code sees to that.

`go test ./internal/ledger/voting -run Barrier -amnesias 20000` plays the rule against the Raft library, with three to
five voters and no clock. Messages are reordered without limit, and outlive the run that sent them. Deposed leaders
never notice, seats change meanwhile, and up to two disks are empty at once.

| a box sits down | seeds | two leaders in a term | two entries at one position | Raft panicked | passed |
| --- | --- | --- | --- | --- | --- |
| past a barrier (375,552 times, among 2.6 million entries) | 20,000 | 0 | 0 | 0 | 20,000 |
| with everything that is committed, but no barrier | 3,000 | 369 | 29 | 2,535 | 67 |

That is a random search and not a proof. It leaves out learners and the comparison of logs, so only
`TestStormOfLostDisks` and the fault check try the two ways back together. With no leader, the comparison still allows
for one old disk and no more.

**A bug beside it.** `TestAVoterSaysThatItIsBeingReseatedOnlyWhileThereIsALeader` failed once, on a busy machine, and
then not in 400 runs. A wiped voter said that it was waiting only once its loop had seen the seat in the catalogue, so
for a moment it passed for seated, at `/readyz` too. It never voted in that moment. Holding that loop up for 80 ms gave
the same failure two times in three. The answer now comes from the catalogue itself, and
`TestAVoterSaysThatItHasNoVoteBeforeItHasLookedForOne` fails without that.

#### The other changes to the product

| change | verdict |
| --- | --- |
| A 404 is confirmed first; lookouts. | Sound, by reading. Every hop rounds the time of a confirmation towards old, so it can't predate the read. An unknown name may get 503 during an election, which the API allows. |
| Rescue from demand copies. | Sound, by reading. A released version can't come back: reads go by the catalogue, the heir looks there before and after it copies, and a box that was behind deletes its copy when it hears. A stolen box gains no new power to make copies, but can prevent a rescue; SECURITY.md now says so. One bug cost only disk: a cut-off site rescued what wasn't lost, in 16 of 60 runs of `TestTheSmallSideOfACutRescuesNothing`. After `67aefbf` that test passed 100 of 100. |
| Abandoned uploads are freed early. | Sound. A holder's question can end only a stage that isn't sealed. Sealed files go only once the ledger has refused that very request for good. That had been tested only against a stand-in for the ledger; `TestACommitAndItsVetoAgreeWhicheverComesFirst` uses the real one. |
| Demand files are written behind; reads that can't block. | Sound. Bytes are charged before they wait, and hashed whichever way they are read. The cache had no tests of its own, and now has two, each of which failed with a planted bug. |
| Refusals under overload. | No wrong answer, but it narrows promise 4: a box that is cut off *and* starved refuses even what it holds. A stolen box that claims to be busy can likewise keep a cut-off box from an older version. Both are now in the documents. |

#### The changes to tests

| change | verdict |
| --- | --- |
| The frozen last look, and the diary (`b003dc5`). | **Stricter.** No rule of the judge was loosened. We planted a real bug, a holder that deletes its copy before its heir has one, and had eight objects migrate on five boxes. The diary caught all eight dips. **The looks, which were all that the check had before, caught none.** So the earlier runs say little about short dips. |
| The fault check's clients use S3 and ordinary boxes. | As strict for the old scenarios, whose boxes are all trusted. |
| A probe is visible once a newer version is. | Right: that is the promise, and the lab's checker, which compares versions, is untouched. An older leniency remains. Polling also stops at a *later probe* with an *older* version, so `visible_ms` can be too short just after an election. |
| `TestAVoterThatMissedItsOwnPromotionStillStands` removes and enrols its box. | As strict. With the fix that it guards taken out, it fails ten times of ten. |
| `TestAColdSiteFetchesOnce…` | Stricter: the extra piece and the pause between readers are gone. |
| `TestAMissTakesOneRoundTrip…` first warms its box with 150 misses. | **Looser.** Its old form fails, since a cold box now waits 22 ms and not 20. That is a deliberate cost and no promise, but nothing bounded it. Each of the 150 must now take 22 ms at most. |
| `TestRottenCopiesAreNeverServed`; the tree's and the catalogue's tests. | Stricter. |
| The simulation's chains. | An addition, with random numbers of its own. The old seeds draw the same faults. |
| Boxes are dealt to machines by load. | **The same workload.** `generate target --boxes 4000 --machines 200 --shrink 10` writes the same four files, by SHA-256, before and after. A plan for 200 hosts places each box once, and the 200 that are killed fill 11 whole hosts. But this dealing avoids the overload that failed the earlier run, so a pass shows scale, and says nothing of overload. |
