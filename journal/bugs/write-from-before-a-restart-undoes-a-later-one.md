# write-from-before-a-restart-undoes-a-later-one: a dead process's deletion undid a later, confirmed publish at the same box

**Found by** an independent check of the fix for [refused-write-lands-after-a-later-one](refused-write-lands-after-a-later-one.md).

**Showed.** A box was killed and started again as a cut of 2 to 4 s healed. A client whose deletion had been waiting there repeated it, and published the name again.
Within a second the name was deleted, in 5 of 14 rounds, and in 4 of 28 more.

**Cause.** The kernel goes on sending for a process that has died, and the leader still read the old connection. The new process knew nothing of that write, so could not call it off.

**Fix.** At first the leader refused a proposal on a connection that had been replaced, once a newer one had brought a proposal. That was not enough,
and now [a proposal names its run](dead-process-finishes-its-handshake-late.md).

**Test.** `TestADeadProcesssWriteUndoesNoLaterOneAtItsBox` in `internal/ledger` fails without the fix.

**Cost.** That of the later fix.

**Attack.** This was of the first fix. An independent check saw its test fail without it, and none of 20 rounds show the bug on real boxes of which only the leader had it. A box took writes within 0.4 s of being ready after eight quick restarts,
with an old disk, with a blank one, and while strangers dialled the leader. Wrong clocks were judged only by reading: the dates are the leader's own, and monotonic.
It found that a cut in the middle of a handshake makes the dead process's connection the newest, which undid a publish in 22 of 48 rounds (dead-process-finishes-its-handshake-late).
