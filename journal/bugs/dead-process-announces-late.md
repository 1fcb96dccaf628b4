# dead-process-announces-late: a dead process's announcement can leave its address in the roster

**Found by** an independent check of [a fix](dead-process-finishes-its-handshake-late.md). It is older than that fix.

**Showed.** A box was started with a wrong `--advertise` while its way to the leader was cut in mid-handshake. It was killed and started with the right one, and the cut healed. In 11 of 16 rounds the roster
had the wrong address 30 s later, and a box that restarted dialled it. With a plain cut, it was 0 of 8. No read or write failed among five boxes, since the box dials the others itself. A large network was not tried.

**Cause.** Announcements are outside the rule that refuses a dead process's writes. The successor found itself listed rightly, so it proposed nothing, and it looks again only after a snapshot.

**Open.** No fix was tried. To refuse the late announcement is not enough, since it may come before any write of the successor's. A box could announce itself whenever its entry changes, but two live copies
of one box would then take the address from each other without end, so that needs a rule for which gives way. Restarting the box mends its entry.

**Test.** `TestKnownIssueADeadProcesssLateAnnouncementLeavesItsSuccessorsAddress` in `internal/ledger`.
