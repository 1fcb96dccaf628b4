# box-restored-by-cp-serves-a-deleted-file: files that were copied over the old ones passed for the originals

**Found by** an independent tester of the ledger.

**Showed.** After a boot in a cut, the box served a name for which it had given 404.

**Cause.** `cp` writes into a file that exists, which keeps its time of birth.

**Fix.** Each write of `progress` stores the file's ctime in it. One that is over 3 s later at a start shows another writer. The stored time is the file system's own: the process's clock would have put every simulated restart in doubt.

**Test.** `TestProgressThatIsOverwrittenInPlaceIsInDoubtAfterAReboot`.

**Cost.** Two more system calls for each write. `chown` and `chmod` move the ctime as `cp -a` does, so a box that is given one while it has no news, and then boots in a cut, refuses until it reaches a leader.
