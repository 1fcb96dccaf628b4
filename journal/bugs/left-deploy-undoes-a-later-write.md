# left-deploy-undoes-a-later-write: a deploy whose client had left landed on top of a later write that was confirmed

**Found by** an independent check of the fix for [left-write-undoes-a-bulk-delete-or-the-other-port](left-write-undoes-a-bulk-delete-or-the-other-port.md).

**Showed.** A manifest's last byte was late, and its client closed. Meanwhile its token's later `PUT` or deploy had been confirmed. That was undone, 4 times of 4 each.

**Cause.** A release takes a place only among its names' open writes, so it knows nothing of one that has finished.

**Fix.** A deploy or a rollback is refused if its client has left by the time that it would commit.

**Open.** If the client leaves after that, while the release is on its way to the ledger, a later write may still get there first. This is known from
the test below, and was not tried on real boxes. Closing it needs a place in line for each of up to 20,000 names, or one that stands for a bucket. Neither was tried.

**Test.** `TestAReleaseWhoseClientHasLeftDoesNotUndoALaterWrite` in `internal/api/writes`. `TestKnownIssueAReleaseWhoseClientLeavesDuringItsCommitUndoesALaterWrite` shows what is left.

**Cost.** A client must wait for the answer to a deploy or a rollback, and must not close its own half of the connection first.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. No client that waited was refused, in 22 deploys and rollbacks: by the command,
over HTTP/1.0, 1.1 and 2, through nginx, and with another box paused for 3 s.
