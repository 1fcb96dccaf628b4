# Tests that changed with the new ports, copysets, the catalogue's store and expiry by tick

An independent check, by a model that wrote none of these changes, of d1eb6364 to 648eb88f and of 0211706f. It read the diffs of the changed fault tests and judges.
Deleted unit tests, the store's rewritten tests and `move.pml` were compared by their names and lists of mutations only.

## Weaker

| test | what is no longer shown |
| --- | --- |
| `TestAStolenRoverGainsNoSecondCopyByFallingSilent`, `TestThievesGainNothingBy…` | Deleted with lineages, though the threat remained: see below. Nothing now measures thieves' odds of being chosen. |
| `TestALyingBoxStopsNoRepair` | The liar tells trusted boxes that it is unfit, so it is never a stand-in. The thief's tests still have that. |
| `lab/faults/thief` | It announces no copyset with any version that it covets, and so few at all; it announced four versions in five. "Needless copy" counts when sent, and no longer when taken. It asks only for moves to itself, which can never be valid. |
| `TestHoldersWithLargeDisksLeaveSmallOnesRoomForLastCopies` | Deleted with its rule. A repair may fill a small disk. |
| `TestABoxsOwnLossIsCounted…` | Deleted with the count of a box's own losses. |
| `TestABoxThatFallsBehind…` | All of its copies are made again, and not only those that it can't account for. |
| `TestABoxWhoseLimitIsLowered…` | It must keep a quarter of its limit, where it kept half. |
| `TestTheSmallSideOfACut…` | It bounds each box's bytes, and not the network's copies. |
| `TestNoRoomMeans…` | Four releases must make room for a publish, where one did. |
| `TestRidersWhoKeepAsking…` | Both now hold the port to be not full. |
| `TestKnownIssueAStrangerDoesNotEvictASignedDownload` | Deleted, and not mended. |
| The judge of `adopted`, at 0211706f | An upload that got 507 in a fault may end in `lost+found`, as after any 5xx. P5 promised more before. |

## As strict, or stricter

| test | why |
| --- | --- |
| Strangers' attacks | Two are new, two more run in CI, and one has lost its excuse. Bodies are as large. The 300 MB now holds only for a box that is told it has so little, which also makes its collector work harder. |
| `lab/promises` | Two rules and three episodes are new. The only new excuses are for the new live bucket. Its flood also tells the box its memory. |
| The rest of 0211706f | A signed read may fail only with 503. Two voters after a revocation are filed under a limit, and still fail the run. |
| Snapshots and restored voters | They withhold snapshots to keep their scenario, and assert the same. A new test has the other half. |
| `internal/ledger/tables` | Rot, a crash at each step, a full disk, an absent volume and a killed migration replace bbolt's faults. |
| Expiry and retention | Lost entries of a scan can't arise. Nothing may go once a rule is lifted; the 200 versions left only show that a sweep was under way. |
| `lab/sim`, `lab/scale` | They follow the new messages, and `lab/scale` now runs the real store. |
| Tests that skipped over a known bug | They now fail. The wide S3 import has a 2 GiB box for that. |

## Bugs found, and mended

- A stolen rover could pass its place to two accomplices in turn. All stayed former holders, and were first in line when the two honest holders died. No real floor
  copy was left. `TestThievesThatPassTheRoversPlaceAlongAreNotFirstInLineToStandIn`.
- A bucket that had no origin for one tick forgot its takedowns of over a day old. `TestATakedownOutlastsAMomentInWhichItsBucketHasNoOrigin`.

The sweep released nothing before d1eb6364's scan did, in 1,500 random histories of publishes, deletions, deploys, rules and expiries, with the format entry at a random place.
Those had no origins or recoveries. One rolling upgrade of six real boxes from 1134512f, with rules and a dead box, left each of 74 versions readable everywhere and on three disks.

## What was restored afterwards

By the model that made these changes, so this part is no independent check.

| test | now | what had to be mended |
| --- | --- | --- |
| Thieves' odds | `rules/odds_test.go`, with the same network, trials and bound. The stolen rover's test is back, with a disk too small to be chosen by chance. | |
| The liar | Fit to all, and follows the ledger to learn what it was given. | |
| The thief | Announces four copysets in five, asks for moves to other boxes, and counts a request once it is understood. No box takes a needless copy any more. | |
| Room for last copies | `TestARepairLeavesASmallDiskRoomForLastCopies`: the same 89 to 90%, and last copies then get the rest. Its disks differ 5-fold, not 1,000-fold. | The rule is back, at the leader. |
| A box's own losses | `TestABoxsLossesAreCountedBeyondThoseThatACheckLists`. A drain now waits for all of a box's losses. | |
| A lowered limit | It must keep three quarters, where it kept half. Its disks are 80 KB, since copysets move whole. | It gave up more than the excess. |
| The small side's rate | The old test, unchanged, beside the new. | The network's share is back. |
| One release makes room | A new test, whose publishers have heard of each other. Those that have not still overshoot the reserve. | |

Not restored: a box that falls behind is stood in for wholly, since copysets move whole. An upload that got 507 in a fault may still end in `lost+found`.
`TestRidersWhoKeepAsking…` still holds the port to be not full, which keeps it from depending on the machine's speed.
