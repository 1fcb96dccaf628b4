# Changed tests, from 256b9208 to 8249b343

An independent check read each change to an existing test, judge or harness. CI's own lines did not change. It went by the diff,
and ran only two tests, with their earlier figures. It did not review new tests, or most files that only gained lines.

## The eleven of [the last audit](changed-tests-format-5.md)

Six are restored: both `TestTheSmallSideOfACutMakesThirdCopies…` with a new bound beside last copies, the leaving behind 20 KB, the reused public answer,
lying site-mates, the box that cannot record the ledger, and the copy whose record went unseen. That last runs at both formats, and a given-up version must now be adopted, where it had only to be held.

Five are stricter than they were, and still short of d7303520.

| test | what is left |
| --- | --- |
| `TestAThiefThatKeptHeadsOfAnotherBranchCostsOneOrder` | The second thief is back. If its head is of another term, a second alarm is required, so that case still costs two orders. |
| `TestAClientIsNotHeldBackOnNamesThatItHasNeverRead` | A jar with no browser's name gets 40 names, and not 130. With 130, two of its three ways fail. One of them has a test that is expected to fail. The jars of earlier builds are restored. |
| `TestRidersWhoKeepAsking…`, both | The bounds of 10 s and 20 s are back, less the time that all threads together waited for a core. On a busy machine that can be all of it. |
| `locate/homes_test.go` | The long cut and the second cut are back, and the first wait is 2.5 s, not 5. A second holder of a silent home has 2.5 s, not 2. A heal in which only the home is heard is not tried. |
| `mayKeep`, in `lab/sim` | A stray file fails again. An upload that never committed may be held, if it was in that box's floor at a start or a snapshot. |

## Weaker

| test | how |
| --- | --- |
| `TestHLSJSPlaysALowLatencyStream…` | Outside CI, a late stream is an expected failure if the boxes waited for a core for longer than they ran. In CI it is as strict. That change has since been undone. |
| `TestASiteMateThatReportsAQueueInACut…` | The old version is owed only if the false report ends after 10 s. Beside a longer one the read may get 503, since an honest queue looks the same. So the fault was shortened to fit a fix. The old scenario has since been put back, as an expected failure. |
| `TestAURLThatMovesBetweenAQuerysRecordAndItsKeys…` | Its case with a fallback is now expected to fail, since that fix was undone. It no longer sends a least version, or checks that another query gets the fallback. |
| `TestAStolenOrdinaryBoxCannotRewriteTheLedger…` | The forged name may give 503 for up to a minute, where its first answer had to be 404. Any other answer still fails. That change has since been undone. |
| `lab/e2e/forward` | A read that times out, for any reason, now counts as the sign that some box was behind. Answers are judged as before. |

## Gone with a behaviour

- A box that is being drained takes a publish when too few others run. That publish had to be refused.
- A publish may get 507 a thirty-second of the room sooner. One release must then make room, where four did.
- A dead box counts as no room after an hour, and not two minutes. Third copies must leave room for last ones after two deaths, and not one.
- A bare S3 range is refused only for its own name's forgotten versions. Answers to queries outlast their origin though their room is needed.
- Once an origin is gone, a query whose key has no record gets 404, where it got its kept answer. A purge releases that answer.
- Two tests of the load of confirmations first let the budgets grow. The pure rules may import `regexp` and two packages of `x/text`.

The fault check's judge no longer owes a replaced version that was released during a fault, or a copy that may only have moved. Planted records show both sides of each.
The other changes are as strict as before, or stricter: the outside check exits 1 for every avoidable violation, a later fault no longer restarts a repair's 60 s,
and the attack on a starved box needs no flag.
A rebuild with no leader is tried both with three dead holders and with a wiped one. The thief's two calls each have their own time.
Three tests set their scenes faster, and assert the same: one fills the log by 100 names, one skips an hour of the ledger's time, and one stops the other boxes for its last hour.

## A second reading of the judges

The log's filler had been given 100 names in place of one. That is undone. `mayKeep` is looser than the contract justifies, and the fault check
still passes two named, open bugs. The outside check's excuse for a disk that is lost within 2 s before a deletion also covers rot, and doesn't check that the box had vouched.

## What was then done

| test | now |
| --- | --- |
| The outside check's 2 s | Rot is no excuse. The lost disk's copy must have been intact, together with two others than the deleted one. Three planted records show that. No outside check can see the vouching itself. |
| `lab/e2e/forward` | A timeout counts for nothing. After the same faults, one more site is played through a cut of 12 s, so that some box is sure to answer while behind. |
| `TestRidersWhoKeepAsking…`, both | The bounds are on the process's own CPU time and idle time, so a busy machine hides none of it. **Still looser:** under TLS, one rider has no 10 s of its own within the 20. |
| `mayKeep` | Its one exception is the open bug `uncommitted-upload-is-held`, and ends once the box has had a second to see the upload open. 400 seeds pass. |
| The lasting false queue | It is still expected to fail, but only by a 503 at the end of the read's 30 s. |
| `TestAThiefThatKeptHeads…` | Its case of two orders is expected to fail, as `second-stolen-head-costs-another-order`. |
| `TestAClientIsNotHeldBack…` | Both ways that fail with 130 names are expected to, and only by the jar's being taken for full. |
| `locate/homes_test.go` | The heal in which only the home is heard is back, and is expected to fail: `second-cut-of-a-home-gets-one-second`. A second holder is waited for only once. **Still looser:** that is for the guarantee's 2.5 s, and not 2. |
