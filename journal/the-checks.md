# Keeping `.ci/run` short and dependable

`.ci/run` must end within 15 minutes on 32 cores. The tests of snapshots and the simulation of 1,000 boxes threatened that.
Every figure here is from single runs on a machine that was busy with other work, at a load of 30 to 70.

## Where the time went

**The race detector's page faults.** `internal/ledger` took 325 s under `-race`. A profile of one snapshot test had 65% of its
samples in the detector's `MemoryAccessRangeT`, and two thirds of its CPU in the kernel. The detector clears its records of
a large allocation by mapping fresh pages, which must then be faulted in. `GORACE=clear_shadow_mmap_threshold=1073741824`
makes it write zeros instead, and a race planted in a 4 MB buffer is still reported.

| `TestABoxDoesNotAnswerFromASnapshot…` under `-race` | wall | user | kernel |
| --- | --- | --- | --- |
| as it comes | 31 s | 28 s | 59 s |
| clearing in place | 14 s | 24 s | 4 s |

Thirteen of the package's tests also ran one after another, for 100 s, before the longest could begin. With both mended, it took 171 s.

**A quadratic watcher.** `harness.OnFloor` compared each file with every object of its size. Under load each look outlasted
the one before, and `TestDrainsUnderLoad…` had not ended after four minutes. Comparing only with objects that begin alike
brought it to 109 s, with the same verdicts.

**Steps in a row.** Those that only compute now run side by side, if there are more than 16 cores: 211 and 229 s in two runs,
where the unit tests alone had taken 369 s and the large simulation 270 s. Those with real deadlines still run alone.

## A wrong guess

A test of services failed once, because a call ran at the caller's box and not at the host. The first explanation, from reading,
was that earlier calls had drawn the service there. They could have, so that check now has a network of its own. Then a test
with no earlier calls failed in the same way, and both had taken over 16 s. A registrar appoints a service's first caller as its host, and
the appointment lasted three renewals and some slack: 95 s by default, but 8 s with a short `--idle-after`. A slow compile outlived it,
and the next caller was appointed too. It now lasts as long as a compile may.

## What to watch

The large simulation fails if a box's work grows 1.5 times from 250 boxes to 1,000. It does not repeat exactly. Its worst row is
the mean of the few reading boxes that are cut off, and was 1.31, 1.36 and 1.34.

## Tests that fail now and then

CI failed twice running, each time on one simulated test that passes nearly always. Simulated time takes the machine's speed out of a verdict, but not the order of its goroutines.
So each package was repeated, on many threads and a real disk: on two threads and a disk in memory, the first of these never failed in 120 runs.

| test | failed | cause | change |
| --- | --- | --- | --- |
| `TestALeaderThatTakesMostUploads…`: a publish took 1.06 s | 4 of 80 | The product. A leader refuses a proposal from before the last change of seats, and a relief makes three. The writer asked again only at its next tick of 200 ms. Once unseated it heard nothing from Raft, and its poll had asked for no entries. Every run had a publish of 0.46 s or more. | It asks again when it hears of the change, and a refusal has a voter fetch the news. The slowest in 64 runs was 0.19 s, so the test's limit went from 1 s to 0.4. |
| `TestOnlyAnOrderedSeries…`: over 3 batches a second | 2 of 40 | The test. It took a rate of 2.55 from 13 messages, of which challenges come in bunches. | It counts four times as long, against the same limit. |
| `TestWhatCDNsAreFirstToldInA304IsKept` | 241 of 2,000 | The test. Its two cases shared a puller, which remembers a 304, and ran in a map's order. | Each has its own. |
| `TestLostAndFoundHasAPut…`: a date 35 ms after its upload | once | The test. A leader's date is ahead by up to a round trip, by design. | A second passes after each upload, so the date of any later step still fails. |
| `TestABoxWhoseVolumeIsAway…`: it made `data/log` | 1 of 2, on a busy machine | The product. The box's own log was saved by its path, 5 s after a line, and so into the folder that stood in for the volume. A quick run ended before that. | It checks its anchor first, as the other files do. A new test needs no wait to see it. |

For the first two, the first guesses were wrong: that the receipt's entry was late, and that a beat followed its batch in an answer of its own. Each "fix" changed nothing, and a trace then showed the cause.

## Before format 6's release

Each step but `attacks` ran once, on cores that were shared with other work at a load of 100 to 370. New and changed unit tests ran 20 times under `-race`, and none failed.
Those of the catalogue ran fewer times and those of sessions twice, for want of time: their seeds are fixed. The changed scenarios ran two to seven times, and the tests with the tag `faults` were not repeated. Three older things failed:

| what failed | cause | change |
| --- | --- | --- |
| `TestAStolenOrdinaryBoxCanNeither…`, 1 of 2: its first call to one box got "box is unreachable", with no reason | The product. When two boxes dial each other at once, one connection is retired. If that came before the calls that waited for it had woken, they found neither a connection nor a dial, and failed. | Such a call dials again. `TestACallThatWaitsForADialOutlives…` failed 20 times of 20 before, and none of 20 after. |
| `TestWhatRidersHavePulledCounts…`, 1 of 4: a read got no answer | Probably its client's minute ran out, at a load of 250 on 14 cores. The box compresses the page first, and the test takes 7 s of CPU under `-race`. It was not traced further. | None. |
| `internal/custody/repair` passed its limit of 20 minutes | It needs about 1,250 s of CPU under `-race`, and got less than a core. It passed with a longer limit. | None. |

The first try at repeating the crossed dials found nothing in 800 crossings, since the simulated link's millisecond lets every call wake before a goodbye can come. With no delay it failed at once.
That the box's test failed in just this way is inferred from the error's text, which has no reason only if no dial has failed.

`lab/e2e/live` fetches hls.js with npm. With no network it needs the package in npm's cache, and `npm_config_prefer_offline=true`.

## `internal/box` gets the machine to itself

A whole run on `a9f8ca16` failed one test. `TestTheRevocationOfAMistypedJoinTokenIsRefused` took 58 s, and its one write got 503, since its box could reach no leader. Why the leader was out of reach was not traced.
That package runs dozens of networks on the real clock under the race detector. It ran beside every other package and a simulation of 1,000 boxes, and has failed on crowded cores before.
It is now a step of its own, as the scenarios are. No test was changed, so it can still fail on a busy machine.

No whole run followed that change. The new step passed twice, and the unit tests once, mostly from Go's cache. The README's `go test ./...` was not run on two cores, or on six busy ones.
