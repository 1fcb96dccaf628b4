# watch-deleted-name-in-cut: a watch of a deleted name hung at a box that was cut off

**Found by** the independent reviews of `903b918`.

**Showed.** A name was deleted, the watcher's box was cut off, and the name was published elsewhere. With four healthy boxes
in reach, neither client had told of it a minute later.

**Cause.** A watch moves on when an answer is marked stale. The 404 of a deletion was never marked, and both clients would
have dropped the mark.

**Fix.** A box that can't tell that it is current marks that 404. Both clients carry the mark in their `Refusal`, and the
watch goes round the other boxes.

**Test.** `TestTheNotFoundOfADeletionIsMarkedAtABoxThatIsCutOff` in `internal/frontend/web`,
`TestAWatchOfADeletedNameLeavesABoxThatIsOutOfTouch` in `client`, and "a watch of a deleted name leaves a box that is out of
touch" in `client/js`, which fail without the fix. The case prints "every watch told".

**Cost.** None.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
