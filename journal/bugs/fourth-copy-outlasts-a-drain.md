# fourth-copy-outlasts-a-drain: after a drain that was called off, some versions were still seen on four boxes

**Found by** [the outside check](../audits/outside-check.md#after-the-fixes-of-those), seed 15958 at `d42c56bc`.

**Showed.** 15 of 13,204 versions had four floor files 156 s after the load had ended, and 230 s after the drain was called off. 14 of them were on that drain's box. None was short, and nothing was lost.

**Cause.** No copy stayed. The disks were being [evened out](../../docs/design/custody.md#a-share-of-every-disk), and the check looked in the middle of 15 moves. The drain had left its box about 1% full, and the others were at up to 12%.
The record has each of the 15 fourth copies made in the last 14 s before the check looked. In 13 the giver let go within 5 s after it. The other two had begun 3 s before it, and their surplus went after the cut and the recovery that the check made next.
In the 160 s from the end of the load, 692 fourth copies came and went. Each lasted 7 to 16 s, and nearly all went to the two emptiest boxes.

Lineages and making way have no part in it. On nine real boxes, with no load, a drain that was called off was followed by 251 such moves, the last after 201 s. Before `7ada3325` there were 238, the last after 136 s. All came to rest on three boxes.

**The rule was wrong.** `settled` wanted a moment within 150 s at which no version has four files, and nothing promises one. A move must make its copy before it lets one go,
and moves keep to a bounded rate, so evening out takes as long as there are bytes to move. The guarantee says "in the end".
An independent check read the record again. No version had moved more than twice, and none back to a box that had let it go. On eleven real boxes, with no load, 212 moves followed a drain that was called off,
the last after 185 s. With disks of three sizes there were 134, the last after 356 s. No fourth copy lasted over 10 s, none went back, and nothing more had moved by 12 minutes.

**Fix.** The boxes are unchanged, and the rule is replaced (`lab/promises/judge_moves.go`). Short floors, corrupt files and files that should have gone are judged at 150 s, as before.
A fourth copy is then excused only if it lasts 25 s at most from when it was made, and its move undoes no earlier one. The run goes on until no version has four files, for 15 minutes at most, and holds each move to the same.
Also, no version may move over three times once the load has ended. The old rule passed that, if it looked between two moves.

**Test.** `TestOnlyABriefNewMoveExcusesAFourthCopyAtTheEnd` in `lab/promises` plants fourth copies that last, and copies that go back, go round, or move over and over. The earlier plants are unchanged.
`TestAfterADrainIsCalledOffNoFourthCopyOutlastsAMove` in `internal/custody/repair` now also wants the moves over in ten minutes. It replaces a test with the old rule, which was expected to fail.

The record of seed 15958 still fails, since its next fault came before those 15 moves were over. Judged as if the check had looked 80 s earlier, it fails on the same 15, and on no move between.
One short run passed the new rule, but it came to rest in 20 s, so no real run has yet had to wait.

**Cost.** A run of the check may take up to 15 minutes longer.

**Attack.** An independent check of the new rule read it against the promises, and gave 11 planted records to the judges before and after. It ran no trial.
The old rule was wrong: the guarantee says "in the end", and the contract gives settling no deadline. The new one is not yet as strict.
If a kept version's publish was never acknowledged, a move that is under way at the end may leave it two copies, or none, and pass (`settled-misses-a-late-moves-loss`). So may a fourth copy that the check itself destroys.
Neither rule sees what begins after the first moment of rest.
