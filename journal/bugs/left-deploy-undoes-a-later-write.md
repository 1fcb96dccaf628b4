# left-deploy-undoes-a-later-write: a deploy whose client had left landed on top of a later write that was confirmed

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [left-write-undoes-a-bulk-delete-or-the-other-port](left-write-undoes-a-bulk-delete-or-the-other-port.md).

**Showed.** A manifest's last byte was late, and its client closed. Meanwhile its token's later `PUT` or deploy had been confirmed. That was undone, 4 times of 4 each.

**Cause.** A release takes a place only among its names' open writes, so it knows nothing of one that has finished.

**Fix.** A deploy or a rollback is refused if its client has left by the time that it would commit.

That left a client who leaves while the release is on its way to the ledger, when a later write could get there first. So a release now has one place
of its own, which stands in the line of each of its names, busy or not, and of its bucket's other releases (`internal/api/writes/release.go`). Later writes wait for it as for any write.

**Test.** `TestAReleaseWhoseClientHasLeftDoesNotUndoALaterWrite`, `TestAReleaseWhoseClientLeavesDuringItsCommitDoesNotUndoALaterWrite`, `TestNorALaterReleaseOfOtherNames` and
the random scenarios of `TestNorDoesOneAmongReleases`, in `internal/api/writes`. The second window is known only from those: real boxes showed it in none of 24 tries, before the fix or after.

**Cost.** A client must wait for the answer to a deploy or a rollback, and must not close its own half of the connection first.
A write of one of a release's names waits for its commit if the client of either has left. While the release is itself waiting, that is for 20 s at most.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. No client that waited was refused, in 22 deploys and rollbacks: by the command,
over HTTP/1.0, 1.1 and 2, through nginx, and with another box paused for 3 s.
[A later check](left-write-undoes-a-bulk-delete-or-the-other-port.md), with delays between sites and paused boxes, did see a whole deploy or rollback whose client had left undo a later write on real boxes of the build before the second part, and never after it.
