# write-from-before-a-restart-undoes-a-later-one: a dead process's deletion undid a later, confirmed publish at the same box

**Found by** an independent check of the fix for [refused-write-lands-after-a-later-one](refused-write-lands-after-a-later-one.md).

**Showed.** A box was killed and started again as a cut of 2 to 4 s healed. A client whose deletion had been waiting there repeated it, and published the name again.
Within a second the name was deleted, in 5 of 14 rounds, and in 4 of 28 more.

**Cause.** The kernel goes on sending for a process that has died, and the leader still read the old connection. The new process knew nothing of that write, so could not call it off.

**Fix.** The leader refuses a proposal on a connection that has been replaced, once a newer one has brought a proposal (`isOvertaken` in `internal/transport/mesh`). A proposer that lives tries again.
This orders proposals as the leader receives them. One that it had already begun to vet before the restart is not stopped.

**Test.** `TestAProposalIsRefusedOnlyIfOneOnANewerConnectionHasOvertakenIt` in `internal/transport/mesh` fails without the fix. On real boxes none of 28 rounds shows it.

**Cost.** A write that is overtaken as its connection is replaced takes up to 200 ms and a round trip longer. No message changes, and only the leader needs this build.

**Attack.** An independent check saw the test fail without the fix, and none of 20 rounds show the bug on real boxes of which only the leader had it. A box took writes within 0.4 s of being ready after eight quick restarts,
with an old disk, with a blank one, and while strangers dialled the leader. Wrong clocks were judged only by reading: the dates are the leader's own, and monotonic.
It found that a cut in the middle of a handshake makes the dead process's connection the newest, which undid a publish in 22 of 48 rounds (dead-process-finishes-its-handshake-late).
