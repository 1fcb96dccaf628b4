# rollback-says-removed-of-a-file-that-it-leaves-served: a name that a rollback called removed was served for a day

**Found by** an independent tester of clients.

**Showed.** A file was taken down, the next deploy brought its name back, and that was rolled back. The command said that the name stayed removed.

**Cause.** Left out of the earlier release, it was a name that the rollback dropped, and those stay readable for a day.

**Fix.** The request then deletes each such name, unless it has been written since. If that fails it gives 503, and its repeat goes on.

**Test.** `TestARollbackRemovesAgainANameThatTheUndoneReleaseBroughtBack`.

**Cost.** The deletion follows the release by a commit. At first it passed for a publisher's, so a second rollback left the name out, as an independent tester found. It now has a mark.
