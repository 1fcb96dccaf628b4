# An independent check of the promises under faults

The promises are listed in [GUARANTEES.md](../docs/GUARANTEES.md): *saved, exact, forward, visible, placement*, and
three that they lean on, *ordered, candid* and *repaired*. This check was written from the outside, apart from the code
that it tests. To repeat it:

    lab/faults/check                 about two hours on 11 busy cores; exits 0 if every promise held
    lab/faults/check -seed 7 -run Soak -networks 3 -storms 20

## Why the lab's checker wasn't enough

It was read first. Its account of the floor is sound, but it couldn't have found any of the bugs below:

- A refused read counts as `failed`, never as a violation, since overload might explain it. But the promise is that the
  read *gets* the version.
- Its workloads have no deletions, releases or conditional writes, and its clients all send `Tidewater-Min-Version`.
- It doesn't look at `Tidewater-Stale`.

So this check has a light load, under which a refusal has no excuse, and a judge of its own. Each network is a
`tidewater dev` with 24 readers (a quarter each with no memory, the header, only ETags, and only cookies) who change box
at every read, 5 writers, and a crowd that draws floor copies from site to site. That is about 250 reads and 4 writes a
second. The disks are looked at every 150 ms, and at each acknowledgement.

A storm lasts 100 s. It piles up kills, pauses and cuts, of boxes, sites and everything at once, and aims a third of
them at the leader. It also wipes, restores or rots up to two disks. The seed fixes the choices, but not the timing, so
a failure may not repeat. A test that fails keeps its whole record, and each bug was given a test that doesn't depend on
luck.

## Can it fail?

The first six storms found nothing, which proves little. So the judge is tested on 18 planted violations, and the system
was broken on purpose, a line at a time:

| broken | caught by |
| --- | --- |
| A witness doesn't re-read its copy. | `TestARottenCopyVouchesForNoOne`: one intact copy left. |
| A chunk from the floor isn't verified. | `TestRotUnderARunningBox`: 12 violations of *exact*. |
| A box always thinks itself fresh. | `TestPausedForAMinute…`: the old version on waking, and 9 of *candid*. |
| A restarted voter votes without comparing logs. | `TestAllVotersRestart…`: an acknowledged version fell below its floor for good. |
| The cookie is ignored. | `TestAClientRoams…`. The 15 s storm **missed** it, so that one is only a smoke test. |

## The bugs

None lost a version, or served a wrong byte.

**1. A release brought back the version before it.** No fault was needed. The holders heard of the release first, and
deleted their copies. A far box that hadn't yet heard found no copy, took that for a cut, and served the previous
version, marked stale: 14 of 360 racing reads. Now a box that finds no copy, though the holders answer, waits up to
700 ms for the ledger before it falls back. 0 of 360.

**2. A copy that had moved could not be found, even on the next box.** Only a version's first holders and its three
registrars know where a copy has gone. With those dead or behind a cut, reads got 503 though a copy was in reach. It
showed first with fifty holders (18 refusals), and then in 4 of 8 storm-ridden networks of only six to nine boxes.
Telling more boxes of each move would cost bytes all the time, and still leave a cut that hides them all (reasoned, not
tried). Now a fetch that has nothing left to try asks the 64 nearest boxes, once in 2 s for a version. It is never a
hedge, so a crowd can't set it off. With that turned off, `TestCopiesThatHaveMoved…` has 13 violations; with it, none.
The price is up to a second more before the first refusal in a cut. Beyond 64 boxes the promise is weaker than its
words, and GUARANTEES.md says so.

**3. A cut-off box looked back only 16 versions.** A site knew of more new versions than that, and could reach none. It
refused the name, though it had an older version on its own disk. It now looks back through 1,024, and past the first 16
asks only about those whose holders seem to be in reach. The first fix just raised the constant. Merged with a change
that asks about all older versions at once, that would have made a thousand searches of one read.

**4. A release could be answered with an earlier deletion's number.** The answer was worked out afterwards, from "is the
newest record a deletion that follows this version?", which is also true after an ordinary `DELETE`. Two writes then had
one number, the later of them 34 s late. The ledger now returns the record at the release's own position.

**5. Rot in the catalogue stopped a box at its start.** The test passed at first, wrongly: the catalogue reaches its
file only after a minute or more, so there had been nothing there to rot. With a wait of three minutes, the first box
panicked. Reading the code showed worse. A row's checksum is tested only when the row is found, and a row with a rotten
*key* isn't. Its version would pass for released, and the box would delete a good floor copy. Now a box reads the whole
file at its start, counts the rows, and starts empty if anything is amiss; and a lookup that misses checks the rows
beside the gap. bbolt's own `Check` was no use: on rotten pages it looped, or faulted in a goroutine that can't be
recovered. *Still open:* within 3,000 random flips, half of them aimed at pages' headers, one made a page its own
descendant, and bbolt never came back. Such a box must have `catalog.db` deleted. Rot in the list of free pages isn't
looked for.

**6. A client with only ETags went back past a deletion.** The 404 gave it nothing to carry, so a cut-off box served it
the deleted version. This one was seen while writing the judge, which at first excused it. The 404 now has a tag.

**7. The fix for 2 had a hole.** With fifty holders, one read in two million broke off though a floor copy was in reach.
The test itself had not stalled, and a site-mate had finished fetching the same object 0.3 s before. A search takes the
first box that says yes, and the fetch ignored that box if it had already asked it, and been told no. That fits, and a
unit test reproduced it, but the logs can't prove that it is what happened. A box that a search finds is now always
asked, and a fetch may search three times.

**8. A snapshot from far away was slow.** A wiped box took 11.4 s to fetch a catalogue of 263 pages from a far site, and
until then refused reads or marked them stale. The judge allows 10 s, even after an outage. The machine was busy, but
the system had its share: four pages for each round trip is about 5 s of waiting by itself. It now asks for 16. The
scenario then passed twice, on a quieter machine, so that is weak evidence; and a larger catalogue will always take
longer.

## Tests that were wrong

- The dark site was the leader's, which held 6 of 150 objects, and the rotten-witness scene applied to 3 of 30. Both now
  choose by what is on the disks: 144 of 150, and 28 of 30. (So with nothing else to go by, publishes put a copy of
  nearly everything in one well-placed site.)
- `TestTwoDisksAreLostAtOnce` expected a network of three boxes to go on publishing after losing two disks. It repaired
  its floor in 15 s and kept serving, but most of its voters' disks were gone, and for that the documented answer is
  `tidewater recover`. For that shape the test now requires the floor within 60 s *with no leader*, then runs the
  recovery, and then requires all that it did before.

## The runs

All were on one shared machine of 32 cores, at load averages from 20 to over 400. That may have had a part in bug 8.
"Fault time" is time with at least one box or link out, summed over the networks.

| run | fault time, random (all) | kills / pauses / cuts | wipes / old disks / rot | reads | writes | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 8 soaks, seed 2, before the fixes | 2,487 s | | | 888,430 | 12,036 | 31: bugs 2, 3 and 4 |
| everything, seed 2 | 3,546 s (4,519) | 837 / 266 / 145 | 63 / 19 / 97 | 1,747,338 | 25,662 | 0 |
| everything, seed 3 | 3,606 s (4,726) | 746 / 296 / 132 | 64 / 25 / 109 | 1,895,028 | 27,970 | 0 |
| everything, seed 1 | 4,158 s (5,321) | 863 / 306 / 163 | 88 / 24 / 109 | 2,180,325 | 32,414 | 1: bug 7 |
| the same, after that fix | 4,257 s (5,360) | 766 / 312 / 175 | 80 / 35 / 104 | 2,030,719 | 30,516 | 12: bug 8 |

The slowest repair of a wiped or old disk was 17 s, of the 60 allowed. A dark site's 144 copies were replaced in 42 s,
by exactly 144 new ones. Ten outages of 12 s made none.

`TestSoakWithOrdinaryBoxesAndS3` came later. Its first run had three networks, 1,006 s of faults, 171 kills, 11 wipes
and 5 old disks; 385 writes by S3 and 252 multipart uploads were acknowledged, and there was no violation.

After the read path, the transport and placement were rebuilt, everything was run once more with seed 1, on 8 cores of a
busy machine, in two parts. The scenarios and soaks (eb3c2d9) had 6,120 s of faults, 1,037 kills, 342 pauses, 182 cuts,
90 wipes, 39 old disks and 1,745 jumps of a clock, with 2,617,176 reads and 39,172 writes, and no violation. Of the
floods and attacks (fed9f76), **one failed**: [the flood that begins in a pause](overload.md#left-open) lost too much
goodput, though it gave no wrong answer.

Not covered here: capped links, heavy load, and loss of power.

## After the read path and placement were rebuilt

These ran once each on the product of `640f6e1`. They are the fault suite, and not yet a closing check. None found a
wrong byte, a lost version or a client that went backwards. **Two failed.**

| `lab/faults/check` | reads | result |
| --- | --: | --- |
| `-seed 5207` | 3,490,272 | Passed, but for an S3 soak [whose test was wrong](audits/changed-tests.md#the-s3-soaks-bucket-and-the-power-loss-judge). Its replacement passed on the same seed. |
| `-seed 5209 -run TestAStormInALargeNetwork -large-sites 60 -storms 1` | 30,659 | Passed, on 180 boxes. |
| `-seed 5210 -packets tuned -loss-pct 0.5 -jitter 5ms -run 'TestSoak$\|TestAClientRoams' -networks 3 -storms 2` | 164,836 | Passed. |
| the same with `-seed 5208 -packets stock`, and two more scenarios of cuts | 191,377 | **One network failed,** with no violation in its record: the test's `tidewater retain` was refused by a box that was out of touch with the leader. The cause is not known. |

`go run ./lab/sim/soak -first 9810000 -seeds 1000` **failed one seed,** 9810593: a box that had come back with an old or
empty disk was still refusing reads when the judge held that it could have caught up. Both were mended later.

## After the ledger began to name holders

The fault suite, in shares on virtual machines of eight cores. This is not a closing check either. No run found a wrong byte, a lost version
or a client that went backwards. A seed fixes the faults but not the timing, so a pass on a seed that once failed proves little: 3354617
passed with the third bug below still in it.

| build, with `-seed 6103` | result |
| --- | --- |
| c62b6a7 | **11 violations of `visible`.** Ten came from [copies that were not announced](named-holders.md#every-unnamed-copy-is-announced-after-all). One was a read that hung among 180 boxes, [whose likely cause is mended](cuts-by-site.md). |
| 738f9d1 | **15 violations of `visible` and `caught-up`,** at one [wiped box that had dropped an announcement](named-holders.md#a-box-that-was-catching-up-dropped-announcements-for-good). Seed 6104's soak passed. |
| 3354617 | No violation in 2.97 million reads. The soaks with S3 and buckets, and the attacks, were not run. |
| b68294c | No violation in 4.13 million reads: the scenarios, `TestSoak` (also on seed 6105, with four warm peers, and on lossy packet links), the thieves, and 180 boxes. The floods, the soak with S3 and 1,000 simulation seeds passed. **`TestSoakWithBuckets` had 16 violations of `visible`, and one attack of twenty failed.** |

**Both failures were left open then.** In `TestSoakWithBuckets/4x2` every box restarted at 171 s, and two sites were cut off 6 s later. From 190 s,
two of their boxes failed reads of private buckets. The eight that were looked at, all at one box while its clock was fast, were 503s, and those with a body said that it had yet to
learn the date. That is a [stated limit](../docs/GUARANTEES.md), but the judge excuses it only if no write since the restart can have reached the box. Whether
the box should have had the date by then, or the judge asks too much, is not known. Neither was changed then. [The box now keeps the date](date-through-a-restart.md), and the judge excuses nothing.

In `TestStrangersDoNotStopTheRiders/HTTP2_unread_answers`, 11 of 236 large reads and 2 of 237 large calls timed
out, where 1% may fail, and the box peaked at 313 MB, of 300 allowed. No small read failed. It had passed at c62b6a7. It was not run again then. [The cause was found later](strangers.md#unread-answers-in-http2).

## After freshness was signed

The suite again, on the same seed and the same kind of machine. Nor is this a closing check.

| build, with `-seed 6103` | result |
| --- | --- |
| cc7c2d4 | **Two scenarios failed.** The soaks with S3 and buckets were not run, and two variants of `TestSoak` were stopped part way, with no violation. |
| 381363d | No violation in 5.3 million reads: the scenarios, the thieves, 180 boxes, and every soak, also with four warm peers and on lossy packet links. The attacks, the floods and 1,000 fresh simulation seeds passed. One test [ran out of its own ports](audits/changed-tests.md). |
| ae4e30d, the same product | That test's replacement passed. The floods were run again, since they share its change, and **`TestAFloodThatBeginsInAPauseCostsNoMore` failed.** |

`TestAStarvedBoxBehindACutServesTheNewestVersionInReach` had been broken that day. A new limit of 10 s on a read went by the wall clock, so a box that
ran for 20 ms in every 1.2 s refused its reads. The limit now counts only the time for which the box could listen.

`TestALyingBoxStopsNoRepair` showed an older fault, with five violations of `visible`. The liar answered pings and no request for a chunk. By reading, once its site-mate had
spent its budget of hedges, it waited 5 s for the liar at each step through a large object. A disk that hangs would do the same. A box that has
ignored a request is now asked last for a minute.

**The flood's failure is open.** Its goodput was 0.33 of the capacity that it had measured, where half is required. No answer was wrong or too old. I suspected that the pause
had begun [the rationing](after-an-overload.md), and ran that test three times on each of eleven machines:

| | failed |
| --- | --: |
| as it is | 2 of 12 |
| a lag counts towards rationing only if the box was already behind | 0 of 12 |
| no rationing | 1 of 9 |

So it fails without rationing too, and these are too few to tell the three apart. Nothing was changed. The capacity that the test measures ranged from 521 to
1,058 reads a second, and the two failures whose figures were kept had the highest. The flood is eight times that figure.

## After the bugs' fixes

The whole suite was run once, at `da00ea83` with `-seed 43796 -parallel 16`, on twelve cores of a busy machine. Its judge found no violation in 3,761,885 reads and 60,535 writes,
through 1,051 kills, 392 pauses, 193 cuts, 111 wiped disks and 44 old ones. **Three tests failed all the same:** two floods, for [their goodput](bugs/goodput-falls-in-a-flood.md), and
[one of the strangers' 22 attacks](bugs/h2-unread-on-a-starved-box.md), by one read. The large storm and packet links were not run. A thousand fresh seeds of the simulation, from 9621000, passed at `305abfa8`.

At `d28b26bb`, with `-seed 35461 -parallel 14` on thirteen cores of a busy machine, the whole suite passed in its one run: 51 tests, and no violation in 3,723,050 reads and 57,415 writes,
through 1,263 kills, 408 pauses, 188 cuts and 127 wiped disks. Nothing had been done for [the floods' goodput](bugs/goodput-falls-in-a-flood.md), so that pass does not close it. Some twenty fixes came after this run.
A run on packet links was begun on two cores, which starved it, and was given up.

At `a6a62cec` the scenarios ran on packet links (`-seed 7 -packets stock -loss-pct 0.5 -jitter 5ms`), without the soaks, floods and strangers. 38 passed, and [two failed](bugs/lossy-links-outlast-a-client.md).

At `07e9bae6`, with `-seed 41610 -parallel 14` on thirteen cores of a busy machine, the whole suite was run once. 50 tests passed, and its judge found no violation in 3,782,818 reads and 61,785 writes.
**One test failed:** `TestAFloodThatBeginsInAPauseCostsNoMore`, for [its goodput](bugs/goodput-falls-in-a-flood.md). Small fixes to the clients, S3, origins, `deploy` and joining came after this run.
A thousand fresh seeds of the simulation, from 81633000, passed at `a96c166e`.

## The whole check on packet links

`lab/faults/check -seed 7 -packets stock -loss-pct 0.5 -jitter 5ms` was run once, at `b97efccb`, on twelve cores of a shared machine. **It failed: 27 tests failed, 21 passed and 6 were skipped,** in 36 minutes.
One of the 21, `TestOneLinkIsBroken`, skips both of its cases. In 2,299,112 reads and 36,100 writes no byte was wrong or lost, and no client went backwards. There were 7,730 violations:
6,904 answers marked stale for no reason, 770 of `visible`, 47 of `origin` and 9 of `repaired`. The strangers' 22 attacks and the 14 networks of `TestSoak` passed.

The floods run alone, though a run for diagnosis shared their cores. The rest ran 24 at a time, which kept eleven of the twelve cores busy for twelve minutes. That is too many: six soaks take seven or eight cores on these links.

| failed | how |
| --- | --- |
| `TestOverloadCostsOnlyTimeOrRefusals/network`, `TestAFloodThatBeginsInAPauseCostsNoMore` | Goodput was 0.49 and 0.42 of capacity, as in [an open bug](bugs/goodput-falls-in-a-flood.md). |
| `TestDisksComeBackAfterTheLogHasForgottenThem`, `TestReadsAtTheDeadlineAfterALongCut`, `TestAStarvedBoxBehindACutServesTheNewestVersionInReach` | **Older versions than were due:** six and two in the first two, all marked stale, and some in the third. The first two also had refusals and reads of over 10 s. |
| `TestFullDisks`, `TestKillsAtEachStepOfARepair`, `TestASiteGoesDarkForGood` | Late repairs, and reads of over 10 s. |
| `TestAFlappingSiteStartsNoCopying` | Seven copies were made, and reads took over 10 s. |
| `TestCopiesThatHaveMovedAreFoundInALargeNetwork`, `TestALongTheft`, `TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh`, `TestRotUnderARunningBox`, `TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld`, `TestFiftyHoldersLetGoAtOnce` | They could not be set up: the network didn't start, a publish failed, or no box was caught letting go. The last three had violations too. |
| `TestPausedForAMinuteAcrossAPublishAndAskedAtOnce` (all three), `TestALyingBoxStopsNoRepair`, `TestAThiefStopsNoRepairAndHidesNoCopy`, `TestAThiefThatForgesHoldersRecordsTakesNoCopyOrNameFromItsHolder`, `TestAMajorityOfTheVotersIsRestored` (both), `TestEmptyAndOldDisksComeBack/empty`, `TestAllVotersRestartAtOnceAndOneHasAnOldDisk`, `TestTheLedgersFilesRot`, `TestKillsAtEachStepOfAPublish`, `TestWhatAServiceReadsForACookieNeverGoesBackwards` | Reads of over 10 s, refusals, or needless marks of staleness. |
| `TestSoakWithOrdinaryBoxesAndS3`, `TestSoakWithBuckets` (three networks each) | The same. An order found no leader, and three of an origin's keys were fetched twice. |

These runs were for diagnosis, with the same commit, seed and links. They don't replace that result. The first four had extra logging in the boxes.

| run | result |
| --- | --- |
| `TestALongTheft` and `TestFiftyHoldersLetGoAtOnce`, on eight cores | **The theft failed** by one read, for [an open bug](bugs/lossy-links-outlast-a-client.md). The other passed. |
| `TestALongTheft` | Passed, though twelve reads that the judge doesn't hold to a deadline took 10 s. |
| `TestALongTheft` | **Failed** by one read. |
| `TestFiftyHoldersLetGoAtOnce`, starved on three shared cores | **Failed** by 37 reads. The lab made packets up to 1.2 s late. |
| the 23 scenarios that had failed, five at a time, beside the six soaks | Starved again, and stopped after three minutes. Two had passed. **`TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh` and `TestAThiefStopsNoRepairAndHidesNoCopy` had failed,** with packets 340 and 143 ms late at p99. |
| the six soaks by themselves | Passed, with no violation in 1,258,226 reads. Packets were 4 to 6 ms late at p99. |
| the three that had given older versions, beside the end of those soaks | Passed. Packets were 2 to 14 ms late at p99. |

So starvation is the likely cause of all but the floods and the theft's bug, but no other failure was traced. The whole check has never passed on packet links, and has not been run with room to spare.

### One cause was the lab's own

A carrier waits in a raw system call, and so keeps its P. The check runs all its networks in one process, whose carriers then had every P. Each now adds one.
With four scenarios at once on three cores, over the same lossy links, packets were 46 to 286 ms late at p99 before, and 21 to 39 ms after (one run each).
Plain want of CPU remains, so the check now runs one network for every two cores on these links.

## Behind NAT

`-packets tuned -nat 0.5` has been run only in parts, on three cores, at several commits, and with one storm for each soak. A network keeps three routed sites, so one of five sites has two behind NAT, and one of three has none.
The judge takes two sites behind NAT to be in reach while any routed box reaches both. No byte was wrong or lost. Of 39 tests, 32 passed at the first try:

| failed | why | then |
| --- | --- | --- |
| `TestAThiefStopsNoRepairAndHidesNoCopy`, `TestReadsAtTheDeadlineAfterALongCut`, `TestAllVotersRestartAtOnceAndOneHasAnOldDisk` | Reads of over 10 s, and needless marks of staleness. Three or four networks ran at once, and the lab made packets about 1 s late. | Each passed alone. |
| `TestALongTheft` | One read of over 10 s, with packets 110 ms late at p99. It was not traced. | It passed alone. |
| `TestALiveStreamOutlivesItsPublisherAndEachRelay` | Standing orders went on missing versions, alone too. | It passed once a holder's site fed a child that is not its lead. |
| `TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld` | The test showed an ordinary box an administrator's token. | It passed with an observer's. |
| `TestAStarvedBoxBehindACutServesTheNewestVersionInReach` | The test cut off two sites behind NAT together, and expected one to reach the other. | A trusted neighbour kept newer versions than the scene allows. It passed with a routed, ordinary one. |

The floods and the strangers were not run behind NAT.

## With format 5

All of these ran on seven to ten cores of a busy machine. Those on later builds than `256b9208` had extra logging. No byte was wrong or lost, and no client went backwards.
**The whole check has not passed in one run on any kind of link.**

### Stream links

The whole check ran at `256b9208`, with `-seed 46121 -parallel 10`. **Five tests failed, 53 passed, and one was stopped.** There were 197 violations in 3,326,073 reads. Ten at once kept the seven cores 97% busy.

| failed | cause |
| --- | --- |
| `TestALiveStreamOutlivesItsPublisherAndEachRelay`, `TestFiftyHoldersLetGoAtOnce`, `TestKillsAtEachStepOfAPublish` | 167 connections were refused over 10 s after a restart. [Each start wasted CPU](bugs/start-looks-at-every-boxs-notes.md), which is mended. |
| `TestADiskHangs` | Four clients got 503 for versions that they had just seen elsewhere. The box lagged by 1 to 5 s after its disk was freed, while the machine's disk was busy. Why it lagged was not traced. The test is unchanged. |
| `TestSoak`, two networks | The judge was wrong about 26 reads. It took a copy that had moved for one in reach, after a release that never took effect. And it held a released version to be owed. Both rules are mended, and were checked by a second reader. |
| `TestDisksComeBackAfterTheLogHasForgottenThem` | It was stopped after 66 minutes, at its last step, with no verdict. Its 33,000 deletions were of one name, and so committed one at a time. The later runs used 100 names. That changed its workload, and has been undone, so the test as it stands has no verdict. |

Ten scenarios then passed at `b8f90e70` with `-seed 53297`. They included those that had failed, but for `TestSoak` and the fifty holders.

### Lossy packet links

The scenarios ran at `af71be0a`, with `-seed 58969 -packets stock -loss-pct 0.5 -jitter 5ms -parallel 5`. The soaks, floods, strangers, storms of slow boxes and two tests of pauses were left out.
**Eight failed, 35 passed, and one was ended** for those same deletions, by killing its boxes, so its record means nothing. No read in the rest got an older version than was due.

| failed | how | the lab's own delay of packets at p99, in ms | and in a later run, which passed |
| --- | --- | --: | --: |
| `TestAClientRoamsIntoACutOffSite` | One refusal took 7.7 s, and the copies that its reader kept warm dissolved meanwhile. [That wait is now shorter](bugs/k22-lost-packets-give-an-old-version.md). Why the site lacked that first name was not traced. | 202 | 6 |
| `TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld` | Two bodies took over 10 s. | 220 | 13 |
| `TestReadsAtTheDeadlineAfterALongCut` | Reads of over 10 s, and needless marks of staleness. | 240 | 51 |
| `TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh` | The same, and no leader before the theft. | 312 | 60 |
| `TestFiftyHoldersLetGoAtOnce` | Four reads of over 10 s, and elections for a minute. | 312 | 39 |
| `TestWhatAServiceReadsForACookieNeverGoesBackwards` | One call ran out of time. | 741 | 19 |
| `TestCopiesThatHaveMovedAreFoundInALargeNetwork` | The network didn't start. | | 85 |
| `TestAThiefThatForgesHoldersRecordsTakesNoCopyOrNameFromItsHolder` | The thief's first calls used up each round, so it never told one lie. Each call now has its own time. | 4 | |

The first seven failed on cores that other runs had filled. The later runs were for diagnosis, one or two at a time, with the same seed, and don't replace that result. The test of the forgotten disks passed among them.

### Behind NAT

With `-packets tuned -nat 0.5`, all 51 tests that ran passed at the first try, with no violation in 1,383,487 reads. They ran in parts. The strangers, the older floods, storms of slow boxes and two tests of pauses were left out.

| build | seed | tests |
| --- | --- | --- |
| `9759dab4` | 59012 | The six that had once failed there, other than the live stream. Packets were up to 623 ms late at p99. |
| `dc921609` | 75190 | 38 more scenarios. |
| `b8f90e70` | 75190 | The three large networks, and the four soaks with `-networks 2 -storms 1`. |

## On eleven crowded cores

Eight of the cores were shared, at load averages of 50 to 470, and the ledger's syncs often took 0.1 to 1.1 s. No byte was wrong or lost, no client went backwards, and no read got an older version than was due.
**The whole check has still not passed in one run.** The runs on packet links left out the floods, strangers, soaks, storms of slow boxes and two tests of pauses.
There `TestADiskHangs` and `TestAFileSystemFillsAndGoesReadOnly` skip, since their mount is refused.

| links | build | flags | passed | failed | violations | reads |
| --- | --- | --- | --: | --: | --: | --: |
| streams | `f1633a9c` | `-seed 126347 -parallel 4` | 56 | 6 | 5 | 3,589,503 |
| lossy packets | `cedb98de` | `-seed 131877 -parallel 3 -packets stock -loss-pct 0.5 -jitter 5ms` | 36 | 7 | 2 | 785,349 |
| NAT | `c24be30e` | `-seed 140233 -parallel 4 -packets tuned -nat 0.5` | 41 | 3 | 67 | 712,420 |

| links | failed | how, and why |
| --- | --- | --- |
| streams | `TestSoakWithALiveStream`, one network of `TestSoak` | Three reads with cookies were refused after [four or more elections in a cut](bugs/elections-in-a-cut-lock-a-cookie-out.md). That is still open. |
| streams | `TestSoakWithOrdinaryBoxesAndS3`, two networks | In each, one signed read was not confirmed in 1.5 s, with no fault. The machine was at its busiest. Not traced further. |
| streams | Three attacks of `TestStrangersDoNotStopTheRiders`, and the strangers' tests of a starved box and a larger one | Riders timed out, beside compilers and other networks. The attacks were `TLS unread answers`, `large posts that trickle` and `readers who do not read`. `TLS reads that wait` passed. |
| lossy | `TestASlowBoxLosesItsRolesAndGetsThemBack/slow-cpu` | The box was not found slow in a minute, **though the lab delayed packets by only 3 ms at p99.** Only one of its two site-mates reached a verdict. That takes controls which answer within about 8 ms, so jitter or busy cores may prevent it. Not traced further. |
| lossy | `TestFiftyHoldersLetGoAtOnce`, `TestALongTheft`, `TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh` | The first publishes failed, or the network didn't start. Packets were 200 to 340 ms late at p99. |
| lossy | `TestKillsAtEachStepOfARepair`, `TestReadsAtTheDeadlineAfterALongCut` | One read of over 10 s in each, at 741 and 110 ms. |
| lossy | `TestAThiefThatForgesHoldersRecordsTakesNoCopyOrNameFromItsHolder` | None of the thief's reports was answered in its second, at 170 ms. |
| NAT | `TestFiftyHoldersLetGoAtOnce`, `TestCopiesThatHaveMovedAreFoundInALargeNetwork` | The first publishes failed, at 1,800 to 1,900 ms. |
| NAT | `TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh` | Eight reads of over 10 s, and 59 violations of `candid`, at 1,250 ms. |

These runs were for diagnosis, and replace no result above.

| build | tests | result |
| --- | --- | --- |
| `f1633a9c`, with logging | `TestADiskHangs` three times, `-seed 46121` | One had a refusal. [The box's own syncs used up a client's wait](bugs/slow-sync-refuses-a-client-that-is-ahead.md), which is mended. The test has not run since. |
| `370af37a` | The forging thief, the steps of a repair and the slow box, on the same lossy links | The first two passed, at 36 and 93 ms. `slow-cpu` failed again. |
| `370af37a` | The strangers' tests of a starved box and a larger one | Both passed, with no rider failed. |

### The forgotten disks

`TestDisksComeBackAfterTheLogHasForgottenThem` ran apart, unchanged, at `f1633a9c` with `-seed 126347`. **It passed at the first try on all three:** in 59 minutes on streams, 69 on lossy packets and 49 behind NAT.

It was as slow in 0.2.0, whose ledger took 17 entries a second for the 14 minutes that it was watched. This build's took about 19. In both, [one name's writes go one at a time](bugs/one-names-writes-go-one-at-a-time.md).
Letting the deletion of a deleted name pass its fence would speed the test up. It was not built, since such a write would then replace a version that was committed after its client had left.

## With format 6

The runs shared a machine of 32 cores and one disk with much else. No byte was wrong or lost, no client went backwards, and no read got an older version than was due.

### First runs

The whole check ran on stream links at `a594a6b6`, with `-seed 463609`, on six cores, in three parts. The floods ran on a *mended* build, which is `ef4555d0` with the first fixes below. The strangers' 24 attacks over TCP were left out.

| part | passed | failed | violations | reads |
| --- | --: | --: | --: | --: |
| scenarios and soaks, `-parallel 6`, in 54 minutes | 62 | 5 | 67 | 4,143,967 |
| the forgotten disks, in 46 minutes | 1 | 0 | 0 | 831,153 |
| the floods and the other strangers, beside the soaks; and then the busy soak alone, at `203d069c` | 11 | 3 | 0 | 44,044 |

| failed | cause | whose fault |
| --- | --- | --- |
| `TestCopiesThatWereMadeWithNoLeader…/small` | [A dead box in each of most sites passed for a cut](bugs/dead-boxes-in-most-sites-pass-for-a-cut.md), and a last copy waited. | the product's |
| `TestTheLeadLeavesABoxWhoseCable…` | [One spoilt rehearsal cost 30 s](bugs/one-spoilt-rehearsal-costs-30-s.md). | the product's |
| `TestSoakOverHTTP3`, by 7 violations | [Reads were aged by two clocks](bugs/http3-reads-are-aged-by-two-clocks.md), which differ only in the lab. | the lab's, but mended in the product |
| the same, by 59 | A box was started while its killed process still had the lock, and so never ran. The harness took a dead first thread for a dead process, and its check of the port was void for `https`. | the lab's |
| `TestALongTheft` | The thief never drew a copy to itself, so the test could not pass. Since `d5f91e0e` it had announced every copyset, and no copy moves to a site that seems to have one. It now keeps that one announcement from the rover. | the lab's |
| `TestSoak/2_4x2`, by one `dipless` | A box was killed as it replaced a rotten copy, and its next start mended the file in place from the log of small copies. The change log saw no name change, and so counted two copies where the looks had hashed three. A spoilt copy now counts again once a look has found it intact. | the lab's |
| Four of six attacks over HTTP/3, and the strangers' tests of a starved box and a larger one | Riders timed out, beside six soaks on the same six cores. All passed in a run for diagnosis, with the cores to themselves. | want of CPU |

Each change to a test was read by an independent check, which found it as strict.

The other links had chosen tests, with `-storms 1`, two to four at a time. Lossy links are `-packets stock -loss-pct 0.5 -jitter 5ms`, and NAT is `-packets tuned -nat 0.5`.

| links | build | seed | tests | passed | failed |
| --- | --- | --- | --- | --: | --- |
| NAT | `a594a6b6` | 325100 | those that are new with format 6 | 14 | Three wanted trusted boxes in sites that were behind NAT. With twice the sites there, they passed on the mended build. |
| lossy | mended | 731877 | the same, and the slow box, [which is now found](bugs/slow-box-is-missed-behind-an-uneven-uplink.md) | 18 | The copies that were made with no leader, as above. |
| streams | `0802ab7f` | 552901 | cuts, packs and three soaks, with `-storms 2` | 10 | none |
| NAT | `203d069c` | 418207 | thieves, kills, rot, lost disks and three soaks | 18 | none |
| lossy | `203d069c` | 731877 | much the same | 19 | none |

A network needs about half a core on any of the links. The disk runs short first: four lossy networks left six cores a quarter busy, and over half of the time waiting for it.

### Five changes that had had no second reader

Each was read, and tried on real boxes. The scenes for the first, third and fourth were written for this, and not kept. No fault was found.

| change | tried | result |
| --- | --- | --- |
| A large version's short parts are saved again before its commit. | An upload of 23 parts was held just before its end. Then two boxes were killed or paused, one was wiped, all in other sites were restarted, or another site or its own was cut off. Each was done twice, under load, on streams and behind NAT. | All 24 were acknowledged, on streams within 9.1 s. The judge found every part on its floor. |
| The frames of the log of small copies. | `lab/powerloss`, three times. It draws its own moments. | Nine power cuts of all boxes and nine of one lost nothing. Each of the former took plain files, of 5 to 108 versions. |
| A publish is proposed again at a change of seats. | Nine boxes published while three voters in turn were killed or paused, and replaced. One run, on streams. | None of 1,455 was refused at a running box, and the slowest took 1.04 s. |
| The roll call dials few boxes. | Seven of 30 idle boxes died, with four warm peers each, among them all three holders of a version. One run, on streams. | Every floor was whole in 46 s. |
| `corrupt` in `lab/faults` reads only a part's range. | By reading. | It is as strict. Any other file is read whole, as before, and the range is all of the part that has rotted. |

### The closing run

It ran at `c0e78658`, with the fresh `-seed 966835`, on 16 cores, in 43 minutes, in parts side by side. **It did not pass on any kind of link.** No test that had a verdict was run again for it.
**Afterwards [the bounds at a starved box were taken back](a-starved-box.md), so it is not a run of the final code.**

| links | passed | failed | skipped | violations | reads |
| --- | --: | --: | --: | --: | --: |
| streams | 82 | 1 | 2 | 0 | 4,348,661 |
| NAT | 65 | 1 | 3 | 0 | 1,594,247 |
| lossy | 61 | 3 | 4 | 1 | 1,686,927 |

| links | failed | how |
| --- | --- | --- |
| streams | `TestOverloadCostsOnlyTimeOrRefusals/site` | Goodput was 0.40 of capacity, where half is required, and 9,818 riders gave up. |
| lossy | `TestTrustedHoldersServeAndRebuildVersionsWhoseHoldersWereAllStolen` | Three reads of 700 KB were refused or broke off, after 11, 15 and 30 s. Each was beside a thief, as in [an open bug](bugs/stolen-lead-fails-its-sites-reads.md), but they were not traced. |
| lossy | `TestALongTheft` | One read took over 10 s, at a box that was cut off with the thief's site. Packets were 25 ms late at p99. Not traced. |
| NAT, lossy | `TestSoakWithLargeReleases` | The judge panicked. It knew boxes only by plain reads, of which that test has none. With `4e467353`, which had no second reader, the test passed behind NAT on the same seed. |

Each panic ended the soaks that ran beside it, with no verdict, so those were begun again. None had shown a violation.

For diagnosis, the flood ran three times on each of two builds, side by side on three cores each. Before the bounds at a starved box (`8669ab9b`) goodput was 0.56, 0.64 and 0.59 of capacity.
At `c0e78658` it was just under 0.50, which fails, 0.54 and 0.56. Riders gave up in all six, 752 to 9,225 of them. So the margin is thin without those bounds too.

These were left out, or have no verdict:

- On every kind of link: the forgotten disks, which on streams was ended after 43 minutes, and the storm in a large network, which runs only on request.
- On packet links: the floods, the strangers and the busy soak. Their soaks had `-storms 1 -networks 3`, and not 4 and 14. Two tests of sick disks skip there, since their mount is refused.
- On lossy links: the wiped disk of large objects, which skips, and `TestAThiefAboveOtherSitesMakesNoneOfThemSeemFresh`, which was ended for want of time.
- On streams, the other skip is the expected failure of a burst of handshakes.
