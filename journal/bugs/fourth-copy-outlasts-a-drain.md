# fourth-copy-outlasts-a-drain: after a drain that was called off, some versions were still seen on four boxes

**Found by** [the outside check](../audits/outside-check.md#after-the-fixes-of-those), seed 15958 at `d42c56bc`.

**Showed.** 15 of 13,204 versions had four floor files 156 s after the load had ended, and 230 s after the drain was called off. 14 of them were on that drain's box. None was short, and nothing was lost.

**Cause.** No copy stayed. The disks were being [evened out](../../docs/design/custody.md#a-share-of-every-disk), and the check looked in the middle of 15 moves. The drain had left its box about 1% full, and the others were at up to 12%.
The record has each of the 15 fourth copies made in the last 14 s before the check looked. In 13 the giver let go within 5 s after it. The other two had begun 3 s before it, and their surplus went after the cut and the recovery that the check made next.
In the 160 s from the end of the load, 692 fourth copies came and went. Each lasted 7 to 16 s, and nearly all went to the two emptiest boxes.

Lineages and making way have no part in it. On nine real boxes, with no load, a drain that was called off was followed by 251 such moves, the last after 201 s. Before `7ada3325` there were 238, the last after 136 s. All came to rest on three boxes.

**Open.** The check's rule `settled` can fail in this way again. It wants a moment within 150 s at which no version has four files, and the boxes can't promise one. A move must make its copy before it lets one go,
and moves keep to a bounded rate, so evening out takes as long as there are bytes to move. The guarantee says "in the end", and that held. To hurry the moves would only fit them to this run's disks.

The rule has not been changed. One that would be as strict about a copy that stays: a fourth file at 150 s must be under 25 s old, on a box that has not let that version go since the load ended, and the version must be back on three boxes within 25 s more.

**Test.** `TestAfterADrainIsCalledOffNoFourthCopyOutlastsAMove` in `internal/custody/repair` passes. `TestNoVersionHasAFourthCopyLongAfterADrainIsCalledOff` has the check's rule in the same scenario. It is expected to fail, and did in 15 runs of 20.

**Cost.** None.
