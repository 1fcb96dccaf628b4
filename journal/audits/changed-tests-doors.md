# Changed tests: the ports, services and the mesh

An independent check of the existing tests that changed after c26a92f, by reading each change and running the unit tests. None was weakened, and none deleted.

| Test | What changed | Verdict |
|---|---|---|
| `TestAServicesLogIsShownOnlyAsFarAsTheBoxHasHeard` | It reads the log of a service that is first called after the freeze. | As strict: it still wants exactly `[]`, and then 401. |
| `TestAServiceSpeaksCGI` | The box may set several cookies, where it had to set one. None may be the service's. | As strict about the service's cookie. The count belonged to the old format. |
| `service/network_test.go`, `sandbox/program_test.go` | A method that an interface gained, and a program's owner. | No check changed. |
| `server/http2_test.go` | The helper is split up, and takes a time limit for answers. The older test has an hour. | No check changed. |
| `connlimit_test.go`, `directory_test.go`, `mesh/reach_test.go`, `mesh/world_test.go` | More cases, and a switch that is off unless a test sets it. | Only added to. |
| `mux/conn_test.go` | Each connection is given a count for its sender. | As strict: the crowd still shares one count, and has the same limits. |
| `faults/strangers_linux_test.go` | One more attack, and the report lists the machine's stalls. | As strict: 1 in 100, 2 s and 300 MB stand, and a stall excuses nothing. |
| `faults/trial_test.go` | The nap that finds stalls is a function of its own. | The same times. |
| `faults/client_test.go` | A read in a site that is cut off with a thief no longer has a second more. | Stricter. |

The check made these changes itself. `withstand` returns its two verdicts, so that the starved test can use it. The HTTP/2 helper can send a frame of over 255 bytes.
The sandbox's tests stop it at their end. The mesh's `part` panicked, once in some dozens of runs, on two boxes that by chance had never met, and now makes their link.

## The labs' judges, and scenarios on packet links

Another independent check read d482d87d and 6bcf9adf, and ran what is named here.

| Test | What changed | Verdict |
|---|---|---|
| `lab/bench/check` | A workload's read that fails can break `visible`. | Stricter: every earlier violation is still one, and the new test fails without the rule. A download that stalls after its first byte still passes for slow. |
| `lab/scale/world` | Readers and probes share one judgement, and the small side of a cut owes reads. | Stricter: what is due is never less than before, and a probe has the same excuses. The new test fails without the rule. |
| `faults/liar_test.go`, `faults/thief_test.go` | The thief takes its box's own port and uplink. | No check changed. One test of each passed with stock TCP, 0.5% loss and 5 ms of jitter. |
| `TestAWipedDiskOfLargeObjectsIsRefilledInTime` | Skipped with stock TCP and loss. | True at 0.5%: with the skip taken out, a publish of 50 MB had no answer in 40 s, before any fault (one run). |
| `TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld` | The same. | **Weaker there, and the reason is only partly true.** With the skip taken out its scene was set in five runs of five, and three passed. |

Of that scenario's two failures, one was a download of 40 MB that outlasted its client's 10 s, which is the reason given. In the other, a box that had yet to notice the cut
began the new version and broke it off. The contract allows that and the test does not, and the skip hides it. The skip also applies at any loss above zero.

Both scenarios still run, and passed once each, on the ordinary links, on stock TCP with no loss, and on tuned TCP with 0.5% loss.

## Copies in parts, and the site that is cut off on lossy links

An independent tester read bc9c194f and d5bb8328, and ran what is named here.

| Test | What changed | Verdict |
|---|---|---|
| `TestACopyInPartsThatWasCutForAShorterVersionIsRefused` | The refusal is wanted at completion, with no `HEAD`, where it was wanted at the first part after one. | As strict about what is published, and wider: it checks the destination, and both of its refusals fail without the fix. The early refusal went with the mechanism. It no longer shows that a refused tool can begin again; on real boxes, whole copies of sources that had grown were completed. |
| `TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld` | Its skip is gone. With stock TCP and loss the new version has 10 MB, and a box's first answer may be broken off. | As strict on every link where it ran before: the size and demands there are the same. On lossy links it replaces a skip, and excuses only what the guarantees allow: one unmarked answer for each box, within 10 s of the cut. It passed the one run made with 0.5% loss and 5 ms of jitter, and needed no excuse. |

## The simulated overload's judge, and two tests that failed now and then

An independent tester judged these, with the product broken on purpose.

**`lab/scale`'s judge (f0c0a5d2): the old rule was wrong at its edge, and the new one is not as strict.** In four runs among 30 boxes, the old rule would have
failed 11 reads that were asked in the overload and ran out of time within 0.6 s of the gate's lifting its limit. No promise forbids that. But the new rule
excuses such a read for all of its 30 s. A box that never resumes a shed read passed it, with 7,657 refusals up to 25 s after the limit went, and broke
`visible` 7,538 times under the old rule. `TestPatientReadsThatWereShedAddNothingToTheOverloadAndEndWithIt` does catch that box. To excuse only the first 2 s
after the limit would cover those 11. The charge for a dropped request, in the same commit, is stricter. No run had 150 boxes.

**Its replacement (6d6d6dda): sound, and as strict as the promise allows.** Another tester judged it, by reading and by [its author's figures](../after-an-overload.md#the-prices-once-more).
It differs from the old rule only in excusing a refusal for 2 s after some read has ended under the gate's limit. That covers the 11 reads above, and fails the box that never
resumes a shed read 6,615 times, where the old rule did 7,538. An old or wrong answer is still never excused, and the load, the seed and the 30 s for recovery are the same.
In those 2 s it excuses any refusal, and not only that of a read which was shed. No run of it among 150 boxes is on record, where the old rule had failed 37 reads.

**[`TestRunawaysAreStoppedAndTheirPublisherCanSeeWhy`](../bugs/runaway-test-flake.md): the old test was wrong, and the new one is slightly weaker.** Either
limit may come first, so a 504 is a right answer. It still fails, after 90 s, if the memory limit is never the reason given. It would now pass a limit that
stops the module only now and then.

**[`TestAStartIsSharedAmongPacedLanesThoughOneHasRoomForIt`](../bugs/shared-start-flake.md): the same demands, of one thread only.** It passed 300 runs of 300,
and failed 50 of 50 without the sharing by rate. It no longer sees a writer that begins before a start is all queued, which can happen on a real box. That costs
only time, and nothing promises otherwise.

`TestAPlaylistsCookieGoesToTheFolderThatWasSigned` lost the accent in its folder, as [the fix](../bugs/link-cookie-misses-an-accented-folder.md) requires. By reading it is as strict:
it still demands the exact path, with an escape in it, and the test after it now has the accent.

## Parked uploads, slow texts and an origin's crowd

An independent tester judged these by reading b346af1f, 0f9705c4, af421f60, 83e01b61, 41f47e69 and 08f75b7b, unless a run is named.

| Test | What changed | Verdict |
|---|---|---|
| `TestABurstThatOverfillsThePortKeepsItsNewest`, `TestACrowdedPortIsRidOfTheOldestWritesBeforeItRefusesTheNewest` | The first now wants all of its 200 writes, under a new name. The second is gone. | Stricter for those bursts, but **weaker for one that overfills the port.** Nothing demands any more that its newest write survive, and it doesn't. The bug's file gives that as a cost, and a test that is expected to fail still demands the order. |
| `TestALineThatIsTooLongKeepsItsOrderAndItsNewest`, and the two known issues of superseded writes | `TestWholeWritesAllTakeEffectHoweverLongTheirLine` and the test above want every write, in order. | Stricter. |
| `TestKnownIssueWritesThatAreGivenUpDropTheirOwnTokensNewest` | It must pass, with five times as many given up, and wants all 50. | Stricter. |
| `TestRivalsWhoWaitForTheirAnswersAreNotKeptOutside` | It asks whether a rival has to wait, where it timed the wait. | As strict. |
| The rig of `writes/gate_test.go` | Requests are parked, and a client's leaving shows at once to one who asks the socket. | No demand changed, but **the rig is kinder than a real port,** where that lies behind the body. So it missed [two](../bugs/parked-writes-deadlock-and-are-dropped.md) [bugs](../bugs/parked-write-lands-after-a-later-one.md), which have tests of their own now. |
| `TestAnImportOfAnyWidthWaitsItsTurn` | It skipped at 2,000 wide. Now 3,000 must pass at the web port, and the skip is for the S3 port. | Stricter. |
| `TestKnownIssueTwoSlowUploadsWithALengthEachKeepAPart` | It must pass, at its own pace and three others. | Stricter. Run without the fix, it fails at the old pace. |
| `TestKnownIssueMoreFetchesAtOnceThanABucketsShareAreAllKeptForTheirReaders` | 41f47e69 put a test with a model of a bucket in its place. | **That was weaker:** the bug still showed on real boxes. aa5233f5 has put the test back as it was. In doing so it took out the check of `RoomForFetched` against a real ledger. |
| `origin/behind_test.go`, `web/rig_test.go`, `admission/gate_test.go` | A stub, an option and a new test. | No demand changed. |

**[`TestNorDoesThatOfAVersionThatHasBeenReleased`](../bugs/s3-date-hides-a-version.md), in a4681744: the old case was wrong, and the test is stricter about wrong answers.** "A later date" demanded
a 304 for a date one second after the newest's, which a released version may have had: on real boxes one had a date 7 s later. The two new cases fail without the fix. A 304 is still demanded, 98 s
later, and that fails if the minute is made a hundred. No case lies at the minute's edge.
