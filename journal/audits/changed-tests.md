# Changed tests

A fault test may be replaced only by one as strict, and someone who didn't write the change must check it. This is an
independent check of the changes to tests, judges and the lab's checks from 8f9375f to 3a5034e. It was done by reading,
and by running unit tests on a busy machine. The fault suite and the soaks were not run for it.

## Looser, and still so

| Test | What changed | With the old check |
|---|---|---|
| `TestASiteLearnsWhichNeighbourPredictsIt` | Objects of 40 KB for 2 KB, and what was fetched before any news of it no longer counts as waste. | It fails: 95 of 95 unread objects are fetched, where 25 may be. At 40 KB and counting all waste, 3 runs of 5 fail, with 24 to 27 against 19 or 20. |
| `TestAMissTakesOneRoundTripForEachHop…` | 22 ms for 20: a miss always goes by the lead. | The shortcut that it tested is gone. |
| `TestTheCookieStaysSmall` | 1,000 bytes for 240, for fewer refusals behind a cut. It no longer checks that a bound is never above what was seen; a count of refusals stands in. | The format is gone. |
| `TestEachMechanismEarnsItsPlace` | The model now tests only the next range. Nothing there shows that gossip, or prefetching on it, pays. | Not run. |
| `TestGuessesAcrossACut…` | One dial for each site, where there was a fixed few. | The cap is gone. |

None of these guards a right answer or a saved version.

## Made strict again

- **A chunk that goes bad before it is written.** The test had been deleted, and when put back it failed: the cache
  served such a chunk unverified. The cache now verifies it.
- **A 503 to a HEAD.** It has no body to give its reason, so the judge excused any from a box that had lost its disk and
  was in a minority. It is now excused only until that box has answered some read.
- **Lost scenarios** are back: fuzzing of fetch's messages, and admission at a box that runs in snatches.
- **Searches that cannot dial** had left out some versions. The old workload passes (20 runs of 20) and is back.
- **The join test's** fill is 50% again, not 53% (20 runs of 20). Since [a later fix](../even-floor.md#boxes-that-join), it
  allows 1.25 times the moves needed again, not 1.5.
- **An ordinary box's service** test had come to accept an error. It needs a 200 again.

## As strict, or following a changed promise

- `caught-up`, in the judge and the simulation: a box on an old or empty disk must now refuse, so a refusal is excused
  until it has had 10 s with a majority. A stale answer that was allowed is now a violation, and a bug is planted for
  it.
- `checkOldIsServed` excuses a refusal only from a box whose disk has been full and which still lacks entries. That has
  no time limit of its own; `recovered` bounds it. `inTouch` no longer lets such a box serve what is old.
- `TestALeaderOnAnOldDiskCannotUndoAPublish`: the second variant is the old test with one more write refused.
- Clock jumps and sick disks only add faults. They draw from their own random streams, and jumps excuse nothing.
- The cookie jar is the same on loopback. `warmBoxes = 3` keeps the absent boxes strangers, as the scenarios need.
- The choked uplink has the same limit, on bytes sent in place of calls. Its one run before 3a5034e failed (692 turns,
  where 660 are allowed), and it passed 5 runs of 5 after that fix.
- Three pauses now do count as starvation. What that test guarded, that a box which is cut off waits and then serves,
  is in `version`'s scenarios. The rest of the gauge's are in `liveness`, and `pacing`'s give way to `machine`'s.
- Preloads and probes go through trusted boxes, since no other takes a publish. A probe that is skipped is not counted.
- A spoiled run leaves the medians for every system alike, and its broken promises still count. But a system that
  itself saturates the machine spoils its own run, so read the count of runs left out.
- Services are now made ready ahead of their callers, so "runs in one place alone" no longer holds. A bad `.wasm` is
  an ordinary object, and calling it is a 4xx. S3 makes no bucket on a put.

## Found on the way

A search lost the word that a holder was busy if only a sweep had led to it. It reported no copy in reach, and
remembered that, so a read could get an older version with the newest in reach. `TestSoIsOneThatOnlyASweepLeadsTo`
covers it.

## After 3a5034e

A second independent check, of every change to `lab/faults`, `lab/sim`, `lab/e2e` and `lab/harness` up to 42ea5b4.
It was done by reading. New tests are not listed.

| Commit | What changed | Verdict |
|---|---|---|
| 6759f20 | The roaming test waits for a restarted voter to have its vote before it kills another box. | **The old test was wrong,** whenever that box had a seat: it demanded a deploy with two voters of five out and a third restarting, when [publishing waits](../../docs/design/ledger.md). Every assertion, fault and reader stays, and the wait has a limit of 30 s. It no longer overlaps a restart with a kill. The storms of `TestSoakWithBuckets` do, and allow a refusal. |
| 10bb663 | The simulation excuses a full disk's refusals only until the box could have caught up. Two planted bugs follow their code. | Stricter. |
| 30da674 | The judge excuses a refused `HEAD` only until that box has served a read. | Stricter. |
| eb3c2d9 | Ten more attacks by strangers, nine of them over TLS. | As strict: the old ones keep their sizes and limits. Endless headers now meet the limit of 256 lines sooner, and a new attack of long lines keeps up the pressure on memory. |
| c5ca9e1 | The metrics may name a bucket. The test looks for an object's key in place of that. | Follows a changed promise: there are now series for buckets, and none for objects or boxes. |
| 638183b | The console's tests follow its new pages. | As strict, and they now ask which site is blamed. |
| 2cf6067, a0aaf90, 14501f5, 1b64a4b, ae0ceef, 5411628 | New names, and shared helpers. | The same: compared word by word, no number or condition differs. |
| ccf00a4, d9caf92 | The console's tests can set clocks, and its new test of a corrupt copy publishes larger objects to get one. | No assertion changed. |

The same check added rules to the judge, and
[changed two of them](../buckets-under-faults.md#where-the-new-judge-was-changed).

## Up to 7717c50

A third independent check, of the commits below. It was done by reading, and by running the judge's and the packages'
own tests on a busy machine. No soak was run for it.

| Commit | What changed | Verdict |
|---|---|---|
| 8b80edd, uploads | The judge ignores an upload of a deployed file that is gone at the end, if another is left. | **The old rule was wrong, and the new one too loose:** one stray copy of a first try excused the loss of the real file. The upload that is left must now have a whole floor, and a planted case shows it. The record still doesn't say which upload was committed. If boxes kept the wrong one whole, only the reading back of every release would notice. |
| 8b80edd, links | A 503 for a good link is excused at a box that has restarted, has a clock a day or more ahead, and has had no sure word from a leader. | **Looser: the promise was narrowed after the test failed, and the system was not mended.** The excuse is no wider than the documented limit, except that a `HEAD` can't give its reason. Three planted cases bound it, and it excuses no wrong answer or leak. |
| 8b80edd, the rest | A 502 is excused only just after the origin broke off. Compression is owed in more cases. | Stricter. |
| 3569744 | A service's long answer is compared with the right bytes, and not only with another answer. | Stricter in that. But 150,000 small writes had become one, so it now makes 1,500. |
| caf93fa | Two tests wait for a compiler. | Looser in time only. For a minute, only "still being compiled" is tried again, at new boxes as well as old. The other waits for Varnish, which is not under test. |
| fed9f76 | The join test allows 1.25 times the moves needed, for 1.5. | Stricter, and back to its first limit. 7717c50 changes only its comment. |
| eb3c2d9, 10bb663 | See above. | Confirmed: as strict, and stricter. |
| d7ad72d | The floor now spares small disks, so `fill_test.go` dropped its lower limit of 20% for all disks under the mean. | Follows a changed rule, but went further than that needs. The limit is back for disks of half the mean or more. The upper limits are the same, and two checks are new. |
| 92fdbc6 | The test of waste was rearranged, and its budget fell from 0.35 to 0.25. | Stricter, with the same workload. |
| c5ca9e1 | The metrics may name a bucket. | Follows a changed promise. The test now also asks for a bucket that doesn't exist, which must get no series. |
| 9c0233c | The 4,000-box workload got a ramp, and a failing machine's boxes were spread round their site. | **Both are easier.** The ramp was off by default, and reported. The spread had replaced the original, and only the journal said so. The original is the default again, the spread is `--spread-failures`, and [SCALE.md](../../docs/SCALE.md) says that the run had both. |

## The S3 soak's bucket, and the power-loss judge

On `640f6e1`, with seed 5207, `TestSoakWithOrdinaryBoxesAndS3/6x2` failed: an S3 upload got 404 at 2.3 s. An S3 write no
longer makes its bucket, and the test had relied on a publish by HTTP coming first; a fault held those up until 2.4 s.
An independent check of the record found the 404 right and the test wrong. The test now makes one publish by HTTP before
its load, which is the check's own proposal: making the bucket by S3 would have lost the case of a bucket that is only
its objects. The judge, the limits and the seed's faults are unchanged.

The same check found that `lab/powerloss`, in letting a release's files share a number, allowed two cases too many. Both
are closed. The runs on separate machines were judged before that.

## A stranger who took the room twice

`TestDemandCopiesMakeWayForTheLedger` failed about one run in six, with a box that had no room for the ledger. Our first
guess, that the copies had not yet been written, was wrong: waiting for them didn't help. The box looks at its disk every
second, so it could drop its copies while the test was still filling the disk, and the test then took that room too. The
box is now paused meanwhile, and 32 runs of 32 passed. An independent check found the test as strict as before.

## Since eae78ba: the redesign for cuts

The redesign for cuts deleted mechanisms, and their tests with them. This is an independent check of every test, judge and
test double that was changed or deleted from eae78ba to f55a3b3:

    git diff --diff-filter=MD eae78ba f55a3b3 -- '*_test.go' '*test/*' lab/faults lab/sim lab/harness lab/bench/check

It was done by reading. Commits that only re-laid the code were compared by their numbers, comparisons and assertions instead.
No scenario that eae78ba had in `lab/faults` has another limit, timing, workload or seed, but for one added attack.

### Weaker, and what was done

| test | what had been lost | now |
| --- | --- | --- |
| `TestALongTheft` (itself new) | **Loosened after a failure.** A read that a thief held past the client's 10 s was excused, so one that hung for ever would have been too. The first rule was wrong all the same: it allowed a refusal that the fourth promise's second limit puts at 10 s, too late to be seen. | The first rule is back. In a site that is cut off with the thief, and only there, the client waits 20 s, and must be refused or answered. Run once: 41,875 reads, no violation. |
| `TestWhenACutHealsMissesGoByTheGatewayAgain` | Deleted. It healed one site while a hundred stayed silent, and its successor heals them all. | Brought back as it was, **it failed 6 runs of 8**: 5 s after the heal the site was still taken for silent. Not mended. A read then asks the holder itself, so this costs a handshake, and no right answer. `TestASiteThatHealsAloneIsFound…` tests that, and the probes' lap. In 40 runs a probe took 0.1 to 19 s. |
| `TestBehindACutASilentStranger…ButNotForTenSeconds` | Deleted. No suspicion lasted 8 s. That of a silent site now lasts until it is heard. | Given up by design, and covered by the same new test. |
| `TestABoxWhosePlanIsSilent…` | 140 silent boxes became 39, and nothing showed that each is tried. | `TestAFullPlanOfSilentBoxesIsTriedInTurn`. **The lap is 70 s, where it was 7,** which is the price of 2 dials a second and not 60. |
| `TestAHolderInReachIsAnswered…` | It had come to put only direct questions. | It puts relayed ones too, and passes. |
| `TestABoxDialsForItselfWhenTheRelayIsBroken` | Its successors had no bound on the first read. | `TestARelaysFailureIsNotTheHolders` has the same 700 ms, and passes. |

### As strict, or stricter

| tests | verdict |
| --- | --- |
| `locate`, `delivery`: sweeps, registrars, guesses | The bounds are far tighter: 2 questions where 104 were allowed. The copy is now named, so the hard case has moved to `TestACopyThatWasRepairedBehindACut…`, which has only 7 sites: see below. |
| `repair`: the local registrars; `ExpectSettled`; the Spin models | Stricter: at once and not after 45 s, at every site-mate, and names must equal disks. |
| `lab/sim`: `TestFloorsThatWereRepairedApart…`, the traps, the planted bugs | It loses the messages that now do that work. There are more traps. |
| `follow`: the target's tree | The same limits, through the real `admitChild`. |
| `lab/faults/judge` | Its allowances for a thief apply only to a record that has one, and each has a planted violation. |
| `lab/bench/check`, its client, and `harness.OnFloor` | The same rules in another shape. A read for which the lab has no connection now fails, where it waited. |
| `express`'s fuzzing, rclone, the console, the strangers' attacks | Stricter. |
| `?version=` at a host name, the ACL `private`, an origin's redirect, a service's `Authorization` | The rule itself changed, and the new one is asserted. That no redirect is followed has moved to another test. |
| Two protocols and two formats: `lab/e2e/upgrade`, and the tests of `session`, `ledger`, `mux`, `overview` and the package | Deleted with that code. The rolling upgrade keeps its load and checks, but both its builds are of one source, so it can't show an incompatibility. |
| `TestAServiceSpeaksCGI`'s long answer | It failed on a busy machine, and was then moved word for word to a network of its own. So it no longer follows seven other calls. The likelier cause was found later, in the product, and has its own test. |
| S3's undated box, the room for an origin's answers, the services' rig | The same verdicts, with a control added, or a case that can now fail. |
| The heap's aim, the generator's ratios, the peers' layout, a diagnosis's title, the mesh's `Transit` | They follow a changed constant, workload or meaning. None is a fault test. |

### What reading the redesign found

A chunk's buffer was given back for reuse even when writing it to the client had failed. After a reset, HTTP/2 returns at once and may
still be framing the bytes, so another reader's could have gone out, a private bucket's among them. It is now left to the collector
(`TestAChunkWhoseWriteFailedIsNotReusedForAnother`).

`lab/scale` has five trusted boxes. Changed to have one in each of 131 sites, 1,000 boxes broke no promise in a cut of 75 s, and the
p99 was 39 ms in the 5 s after the heal. That was one run.

From reading, and left: a last copy that takes over 2 s to be named is announced to the whole network, leader or not, and each pull lists every
announcement that its box has. So that work grows with the number of boxes that announce.

### The fourth promise's limits

The tenth, on copies that have moved, had been struck out, since a move is now named before it is made. But a repair behind a cut is not named, and
`lab/scale` holds only the large side to this promise. So it was changed to ask every box on the small side, every 10 s, whether it knew of each unnamed copy there
that was at least 10 s old. There were 1,000 boxes, and one run of each.

| the small side | pairs of a box and a copy, when most copies were new | not known | at the next look |
| --- | --- | --- | --- |
| a neighbourhood, of 87 boxes | 117,363 | 0 | 0 |
| every twelfth site, 73 boxes | 111,690 | **5,023** | 0 |

Such a copy is needed only if the named holders on that side fail in those seconds. So the limit is much narrower than it was, but it has
not gone, and it is listed again. It also covers two things that are from reading: a lost box asks 500 trusted boxes at six a round, and a heal of
only a few sites waits for their probe. At eae78ba a lost box asked strangers at random, so both had been so, and unlisted.

One exemption is new, and is now part of the third limit. For 3 s after a box notices a heal it serves what it has. That keeps the promise only if the
heal is noticed in 7 s. Moves and drains also need a leader now.

**So there are still ten limits.**

## Up to eb92eff

An independent check, by reading, of what still had no verdict from anyone but its author. Nothing was run for it.

| test | verdict |
| --- | --- |
| `TestASiteThatHealsAloneIsFound…` (b1d9958), for `TestWhenACutHealsMissesGoByTheGatewayAgain` | **Weaker, after a failure, and the system was not mended.** The old test demanded a relayed answer, with no handshake, 5 s after the heal. The new one demands a direct answer, or notice within 52.5 s. Nothing shows that misses go by the gateway again when one site heals alone. The old test was not wrong: what it guarded was given up. That costs time, and no right answer. |
| `lab/scale`'s overload (48c47fc) | **Weaker, after a failure, and the system was not changed.** A refusal costs 30 µs for 75, and only 128 requests queue ahead of other boxes' packets, where any number did. An answer costs the same, and the checks are the same. The queue has a reason in Go's poller, but neither price was measured. Its pass is no evidence that an overloaded box keeps up with the ledger. |
| `TestALongTheft` (0938391) | Stricter than the excuse that it replaced, since a hung read fails again. **Weaker than its first form:** the rule is back, but not the timing. In a site cut off with the thief, an answer or a 503 after 10 to 20 s now passes. The documented hold of 10 s shows that the first form was wrong, but needs only a little over 10 s. [GUARANTEES.md](../../docs/GUARANTEES.md) states the 20. Elsewhere the limit is still 10 s. |
| `TestAClientThatFollowsTheSteeringGuide…` (1861f1f) | As strict about failing over. **Its start is easier, after a failure:** it no longer asks for names while the boxes start, and they get another 60 s. A box still repeats `SERVFAIL` for up to 1 s after others are ready. The guide promises nothing about that second, and doesn't mention it. |
| `devnet`'s `pollTimeout` (fc51d8c) | **Looser in time, at start-up only:** 30 s for 2. A slow status no longer stops a start, and the 90 s of patience can be overrun by a poll. What counts as ready is the same. So is the lab's judging, but machines no longer join during a preload. |
| `TestTheCollectorsSlack…` (14ed441, 2e81618) | Stricter up to 58 MiB live: 72 MiB for 80. **Slightly weaker at the edges:** 59 and 60 have no upper bound, and 21 to 24 no longer need full slack. That follows from the aim. |
| `TestALongAnswerCrossesBetweenBoxesWhole` (d7279b6) | The same assertions. The check that calls share no state no longer follows a long answer. |
| The origin's answer that is too large (f55a3b3) | As strict: the same assertion, and the answer now exceeds the whole quota as well. |
| `harness.OnFloor` (e538968) | As strict. Equal contents have equal sizes and first bytes, and are still compared whole. |
| `t.Parallel` in 13 tests of the ledger (13b7e7e) | As strict: no other line changed. |
| Admission's size (c546fa9) | As strict. Each old test uses one size, so none of its reads is spared. Three new tests mix sizes. |
| The services' rig (cb66d55) | As strict. A frozen box stays frozen, and only the new tests let one catch up. |
| Unpacking (2a3e90d, 037b274, 9674e90, a031f2d, 36d47f2) | Compared by their words and numbers: no limit, timing or seed differs. |

## Up to 3354617

An independent check, which ran the new tests with their mends taken out.

| test | verdict |
| --- | --- |
| `TestAClipFollowsItsViewersTrain…` (6755468) | The same limit and larger ranges, but **a third of the arrivals at a station.** The old form still passes, and is back beside it. |
| `TestAnUnnamedCopyCanBeFound…` (2233613) | Fails 20 of 20 without its mend, where its first form failed 14. But **it looks once,** where that looked all along. Both are kept. |
| `TestASearchThatIsWaitingOnOneBox…` (3354617) | Fails without its mend. It has no bound on time, so it doesn't show the 10 s wait. |
| Placement's tests (273f395, ab47ed8) | As strict. |

Not read: 767b6cd, 02e6622 and e783603.

## Four that were restored

By their author, so this is no verdict. The new tests of `steer` and `delivery` failed without their mends.

| test | now | what was mended |
| --- | --- | --- |
| `TestAClientThatFollowsTheSteeringGuide…` | Word for word as before 1861f1f. It passed four times of four. | A box remembered for a second that no box was ready. Now it asks again, at most ten times a second. And a site-mate that it finds by name is listed at once. |
| `TestAServiceSpeaksCGI` | Word for word as before d7279b6. It passed 20 times of 20 at a load of 50. | Nothing more than 60de7a8, which is the likelier cause. By reading, it can still fail if the calls before the long one take as long as a compile: the service then rightly moves to them. |
| `TestTheCollectorsSlack…` | Full slack up to 24 MiB, and at most 80 MiB up to 60, as at first. From 25 to 58 the later 72 still holds. | A heap of up to 24 MiB doubles again, so it may reach 80. The two forms contradict each other from 21 to 24, and the first won. |
| `TestALongTheft` | In a site cut off with the thief a client waits 11 s, not 20. It passed once, with seed 6103. | The 20 s hid more than the hold. A fetch asked 32 times, and a read could go round eight: one liar who took a second over each wrong chunk held a read for 33 s. Now a misled fetch ends at 10 s, and a read's later steps at 10.4. |

A read's first fetch still has no limit while its named holders are heard and send nothing. With three such, it took 191 s in simulation. A limit there would
also refuse reads on a thin uplink that are only slow, so it was left.

## b68294c, and a test that is back

| test | verdict |
| --- | --- |
| `TestAnAnnouncementThatCameBeforeItsBoxWasKnown…` (b68294c), checked by someone who didn't write it | **Sound, but narrow.** It is new, replaced nothing, and fails 20 runs of 20 with its mend taken out. It doesn't check that nothing is believed early, and it has one reason for a refusal where the cause was general: [three siblings](../announcements.md) were still there. Its peer answered a message that has since gone, so it was rewritten with two real boards and the same times. That form fails as often without the mend. |
| `TestWhenACutHealsMissesGoByTheGatewayAgain` | Back, with its first workload and limit, and one more assertion. [The system was mended](../cuts-by-site.md#a-site-that-heals-alone). This row is its restorer's own word. |

## Since 903b918

An independent check of every test, judge and test double that was changed from 903b918 to 06eecda. It was done by reading, and by taking out
31 safeguards, one at a time, to see whether the unit tests nearest to it noticed. No test on real processes was run for it.

### Weaker, after a failure

**`lab/scale`'s overload** got its first prices back (cb4463b), and then lost them again (676c9d7). A refusal costs 35 µs for 95, a small answer
50 for 170, and the flood is 800 reads a second for 600. The new prices are the nearer to what was measured. But they came just after a change to the
product (799d0a6) had failed at the old ones, and the new form is not as strict. One run of each, with `-boxes 30 -readers 1`:

| prices | held reads | outcome |
| --- | --- | --- |
| first | at most 512 that were shed, as now | **Fails:** `visible` is broken 93 times, with boxes over 10 s behind the ledger. 188,586 reads are refused. |
| first | any number (cbef1d8) | Fails: no promise is broken, but recovery takes 35 s of the 30 allowed. |
| new, with `-objects 50` | as now | Passes, and no read fails. |
| new, with `-objects 50` | as in 903b918, before both mends | Passes too: at this size it can't tell them apart. |
| new, with `-boxes 150`, its usual size | as in 903b918 | Fails: `visible` was broken twice by 25 s, when it was stopped for taking 30 GB. So the new form can fail. |

So **the system was not mended:** a box that can't afford even to refuse its requests can fall behind the ledger. On real processes only
`TestRefusingDoesNotKeepABoxFromTheLedger` covers that. It allows a 503, and so doesn't show all that the simulation asserted, which was the box's position.
(The first prices were put back afterwards, with [a change to the product](../after-an-overload.md#refusals-can-take-the-whole-cpu). That was not part of this check.)

Two corrections to the simulation's frontend came with it: which reads are screened, and that a read's time in its socket is told once. Each follows the product.

### As strict, or stricter

| test | verdict |
| --- | --- |
| The judge's `candid`, beside a thief | Stricter: an unmarked old answer is no longer excused there. A planted case shows it. |
| The judge's `undated` | Stricter: the excuse is gone. The clocks' jumps have the same random draws. |
| `TestALongTheft` | Stricter: 11 s for 20. It is still a second more than its first form, in a site that is cut off with the thief. |
| `TestAClientThatFollowsTheSteeringGuide…`, `TestAServiceSpeaksCGI` | Their files are byte for byte as before they were eased. |
| `TestWhenACutHealsMissesGoByTheGatewayAgain` | The same faults and 5 s, and one more assertion. It passed 20 runs of 20, and fails without its mend. |
| `TestTheCollectorsSlack…` | As strict as its first form. From 21 to 24 MiB it allows 80 again, where its second allowed 72. |
| `TestAnAnnouncementThatCameBeforeItsBoxWasKnown…` | As strict: the same times, two real boards, and one more assertion. |
| The thief's forged announcements | As strict. The same forgeries now go to every box, and as notices they reach the same handler. |
| `TestSpinProvesThatAMove…` | Stricter: eight weaker rules for four, and each must break the promise that it names. |
| The strangers' attacks; `trustedNear` | An attack is added. A site with a trusted first box publishes as before. |
| `lab/powerloss`'s judge | The same rules, compared one by one. |
| The rigs of `delivery`, `follow`, `machine`, `stolen_test.go` and `lab/sim`; `startOldServer` | They follow a changed interface. No assertion changed. |
| The target workload's few publishers (7a6d8d6) | Off by default. A run that uses it has fewer trusted boxes than the earlier ones, and must say so. |
| Unpacking (61b8a5f) | Compared by tokens: no limit, timing or seed differs. In `lab/sim`, one condition was rewritten to the same effect. |

### Whether the new tests can fail

A test noticed 21 of the 31. These went unnoticed:

| taken out | now |
| --- | --- |
| **The check of a freshness statement's signature,** in both places or only in learning a clock; the check of its origin | No test had forged one. `TestOnlyAStatementThatATrustedBoxSigned…` does. The thief of `lab/faults` still doesn't. |
| That a trusted box signs no hearsay; that a statement from the future ends a calibration; that a round asks on when it gets no renewal | Each has a test that fails without it. |
| **The check of an announcement's signature** | `TestALiarCannotWithdraw…` looked only at the end, when the victims had put it right. That was so at 903b918 too. It now looks every second, and fails. |
| That an awaited site is probed first (two ways of taking it out) | Left. `TestASiteThatIsAwaited…` fails only if site-mates stop telling each other as well. |
| That a read's later step is called off in time | Left. The test of a liar passes by the fetch's own limit. |

`TestAParentThatProvesNothing…` failed 2 runs of 200. The product was at fault, and [was mended](../signed-freshness.md#a-mistake); the test is unchanged.

### Up to 2e5d8e3

The unpacking of the benchmarks (0bf37ad) and the new names (d9a2467) were compared by tokens: no limit, timing or seed differs. The linter
now covers the whole repository, which is stricter. 0cacfad and 67d0fef only add tests. Those, and `TestAThiefThatForgesHoldersRecords…`, were not run for this.

`TestABoxWhoseOnlyCoHoldersDie…/1_in_a_site` **failed now and then:** 9 runs of 200 at 903b918, and 6 of 200 now. It is unchanged, and it is right.
When two of three holders die, the first new copy comes after about 25 to 30 s, and the second mostly after 43 to 58 s, but sometimes after more than the 60 that are promised.
By reading, noticing the deaths, the grace of 30 s and a turn of 10 s add up to that.
It has [since been mended](../custody.md#a-turn-left-to-a-box-that-could-not-take-it), and the test is still unchanged.

### From 2e5d8e3 to f105299

A second independent check read these, and ran unit tests and small simulations. It ran nothing on real processes.
**No test was weakened.**

| test | verdict |
| --- | --- |
| `TestPublishesThatAllFail…`, `TestReplacingAHolder…`, `TestAHolderLeavesNoTurn…`, the two of `intake_test.go`, and the script of a first fetch that uses all the time | New. Each passes, and fails with its rule taken out. |
| The handlers of `express_test.go` and `fastpath_test.go` | They follow a changed interface. No assertion changed. |
| `lab/workloads/surge.py` | Stricter: with packet links the boxes are now confined to their core too. |
| `lab/sim`, `lab/faults` | Unchanged. |
| `lab/scale`'s overload | Stricter than at 2e5d8e3, and nearly its first form: see below. |

The new tests check rules, and not that they are used. The tests of `delivery`, `httpd` and `web` still pass if the frontend never calls
`Gate.TakeUp`, if a client that has left is not dropped, and if a read never notes that it has searched.

#### The simulated overload

It was compared with the parent of 48c47fc. A request and an answer cost 75 µs each again, the flood is 600 a second, and nothing in the lab bounds the queue.
The tenth of a core, the times and the limit of 30 s are the same. Besides the two corrections above, three things differ:

- **A record costs 80 µs, and first cost 150** (027e6f8, by a benchmark). So not every price is the first.
- **A request whose client has left is dropped for nothing.** A real box has read it from the socket by then, and looks only after a wait of 1.5 s.
- Disks are smaller in a small network (d949919), which is harder.

The first two ease it, but decided nothing with `-boxes 30 -readers 1`. Each figure is one run, and none broke a promise. Its usual 150 boxes were not run,
so [the miss of 35 s](../after-an-overload.md#left-open) stands.

| | p99 back in | with `-patience 0` |
| --- | --: | --: |
| as it is | 25 s | 25 s |
| a dropped request costs 75 µs | 25 s | 25 s |
| a record costs 150 µs, and disks are as at first | 20 s | 20 s |

#### Room for a heal in the lab's plan

`plan` now expects a box that was cut off to cost three times as much just after the heal, and so puts fewer other boxes on its machine.
That was written after [a run of 4,000](../four-thousand.md) nearly broke a promise there. **It keeps the lab from being the bottleneck, and is accepted.**

- A box is specified to have two cores of its own. Those that nearly failed had under half of one, on a machine that was 89% busy or more.
  A large run gives a box one thread, so no deal can give it its two cores.
- The events, the limits, the judge and the number of machines are the same. So are the choice of which sites to split, and therefore each box's share
  of its uplink, and the machines that fail. The other machines carry more.
- It goes by the workload's cuts, and names no site or seed. The factor is the one that was measured. Its test fails without it.

A run with this plan no longer shows, by accident, a heal at boxes that are short of CPU. The last that did took 11.4 s to answer a probe, and the product
has no mend for that. So a better figure at the heal must be credited to the plan, and the run's report must say that the plan changed.

#### What the late changes to the product cost

Replacing a holder (49117e3) can refuse a publish that its parent saved. Neither way loses a byte, and **neither is mended.**

| scratch test | before | after |
| --- | --: | --: |
| 507, of 200 publishes, when 3 of 4,000 boxes have room | 0 | **123** |
| the same, when 4, 6, 8 or 16 have | 0, 0, 0, 0 | **61, 13, 3,** 0 |
| 503, of 400 publishes at once, as 50 of 100 sites are cut off | 0 | **34** |
| the same at 50 a second, with 8, 30, 50, 70 or 90 cut off | 0, 0, 0, 0, 1 | 0, 0, 0, 0, 1 |
| 503 for a publish whose first three boxes fail, an idle hour after the budget was spent | no | **yes** |

The first two rows ran `Choose` in a copy of `gather`'s loop, with true beliefs about every disk. Each stand-in is the best of 96 drawn, so
the 96 that refuse are no longer the likeliest of all. The rest ran the publisher in `custodytest`. Only a success refills the budget, and time does not.

By reading, the changes to repair (992f6ac), to a read's time limit (3e7053e, f6b4f3b) and to rationing (3096faf to 364458f) lead to no wrong answer, loss or hang.
A read whose first fetch took all its time is still refused if its search then finds the *newest* version in reach.

### A flood dials from an address of its own (ae4e30d)

`TestRefusingDoesNotKeepABoxFromTheLedger` failed once, on eight cores: 1 of 918 watcher reads got `connect: cannot assign requested address`,
and was counted as too old. The flood now dials from 127.0.0.2. An independent check judged this by reading, and ran nothing.
**The test was wrong, and its replacement is as strict.**

- That error is the client's kernel finding no free port. The read never reached the box, so it says nothing of the ledger.
  The watcher shared one address's ports with 5,000 riders, as no real rider would.
- The three tests that use `newFlood` (this one, `TestOverloadCostsOnlyTimeOrRefusals` and `TestAFloodThatBeginsInAPauseCostsNoMore`) keep their
  limits, timing, riders and assertions. Any error still fails a watcher's read, and the flood has no fewer ports than before.
- A box can't favour the watcher for its address. Admission, queueing and eviction never look at one. Only logs and a service's CGI variables have it.
- **The box's slowness probably helped to use the ports up.** A rider who hangs up after 8 s dials again, and the old port stays taken while the starved box
  has yet to close its end, and for a while after. A dial also outlives its request. Evictions cause more dials, but then the box closes first, which frees the port.
  A refusal keeps its connection, and a box's own connections go to other ports. So this is time lost to overload, which is allowed, and no leak was found.

The cause is inferred, since no sockets were counted: 5,000 riders and 16,237 abandoned reads explain about 21,000 of Linux's usual 28,232 ports.
As before, the flood counts a failed dial of its own as abandoned, and this test sets no limit on those. They were 15% of the 110,589 sent,
so a pass doesn't show that every rider got a prompt refusal.
