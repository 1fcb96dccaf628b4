# dead-process-announces-late: a dead process's announcement left its address in the roster

**Found by** an independent check of [a fix](dead-process-finishes-its-handshake-late.md). It is older than that fix.

**Showed.** A box was started with a wrong `--advertise` while its way to the leader was cut in mid-handshake. It was killed and started with the right one, and the cut healed. In 11 of 16 rounds the roster
had the wrong address 30 s later, and a box that restarted dialled it. With a plain cut, it was 0 of 8. No read or write failed among five boxes, since the box dials the others itself. A large network was not tried.

**Cause.** Announcements are outside the rule that refuses a dead process's writes. The successor found itself listed rightly, so it proposed nothing, and it looks again only after a snapshot.

**Fix.** To refuse the late announcement is not enough, since it may come before any write of the successor's. So a box watches its entry, and announces itself again if the address or the disk changes.
It does so eight times in a run at most, or two live copies of one box would take the entry from each other without end.

**Test.** `TestADeadProcesssLateAnnouncementLeavesItsSuccessorsEntry` in `internal/ledger` fails without the fix, and `TestABoxDoesNotFightALiveCopyOfItselfForEver` without its bound. On real boxes none of 8 rounds shows it.

**Cost.** Two live copies of a box make up to sixteen more entries. No format changed.

**Attack.** An independent check saw each test fail without its part of the fix, and the case pass on real boxes. The first test is stricter than the one that it replaces. Two live copies of an ordinary box stopped after sixteen more entries, with the later one listed.
Of two live copies of a voter, one ended with a panic in Raft, as on the build before. It was then always the earlier copy, and may now be either.
