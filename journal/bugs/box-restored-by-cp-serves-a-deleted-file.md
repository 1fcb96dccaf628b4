# box-restored-by-cp-serves-a-deleted-file: files that were copied over the old ones passed for the originals

**Found by** an independent tester of the ledger.

**Showed.** After a boot in a cut, the box served a name for which it had given 404.

**Cause.** `cp` writes into a file that exists, which keeps its time of birth.

**Fix.** Each write of `progress` stores the file's ctime in it. One that is over 3 s later at a start shows another writer. The stored time is the file system's own: the process's clock would have put every simulated restart in doubt.

**Attack.** `chown -R` moves the ctime too, so a box that had one and then booted in a cut refused every read (`chown-makes-a-rebooted-box-refuse-in-a-cut`). No time tells it from `cp -a`.
So the file also has 64 KB set aside beyond its end, which any copy over it frees. A later ctime counts only if that has gone, or the mtime is later too.

**Test.** `TestProgressThatIsOverwrittenInPlaceIsInDoubtAfterARebootAndOneThatChangesOwnerIsNot`.

**Cost.** Two more system calls for each write, and 64 KB. With no `fallocate`, a `chown` still costs a wait for a leader.
