# returning-box-judges-parts-apart: a box that was off may delete older trash for a version that doesn't fit

**Found by** `lab/trashmodel`, in about one run in a hundred of seed 1.

**Showed.** A box that had been off during a rule deleted one or two small trash files, though it had room for them. The other boxes' copies stayed.

**Cause.** A box that takes a snapshot, or loses power just after an erasure's entry, is never told of the erasure. Its floor copies are named by their intents, so those parts stay together. Its kept copies have no names, so it judges each alone.

**Open.** The model lets such a part go alone, and lets it push others out if its whole version has no room. It judges all else. Three fixes were weighed, and none built:

| fix | why not |
| --- | --- |
| A file with no name pushes out no other. | A full trash would drop all that its box had missed, which may be the only copy. Today it drops one of two copies of its oldest files. |
| Files with no name that come together are one version. | Many small ones that together pass the share would all go. |
| A kept copy's file says whose part it is. | It would be right. But a part is kept before its version exists, so each would have to be renamed then, in a way that 0.4.0 still reads. |

**Test.** `TestKnownIssueALargeVersionWhoseErasureABoxMissedPushesOutNoOlderTrash` in `lab/trashmodel` is expected to fail.

**Another failure looked like it,** about as often: while a box was off, *another* deleted one small file. That was a repair, which [takes the trash's room beside an open upload](open-upload-lets-the-trash-block-repair.md). The model had not been told.
It now allows that only while a box is off, and only if the disk was too full for that box's largest file at the moment of the deletion.
