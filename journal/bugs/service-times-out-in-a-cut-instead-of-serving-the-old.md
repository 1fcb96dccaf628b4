# service-times-out-in-a-cut-instead-of-serving-the-old: a call got 504 in a cut, though the box had each of its files

**Found by** an independent check of the promises.

**Showed.** A service read eight files, each with a newer version beyond a cut. Its first call was told that it had run for over 5 s.

**Cause.** Each open waited 1 to 2.5 s for its own holders to stay silent, one after another, and those waits counted as the service's running time.

**Fix.** A read that takes over 250 ms does not count, and has the box read meanwhile the files that the service's last call opened. A call that still runs out of its 9 s gets 503.

**Test.** `TestACallWhoseFilesEachWaitForSilentHoldersIsAnswered` and `TestACallThatRunsOutOfTimeWaitingForAFileIsNotBlamed` in `internal/service`.

**Cost.** A worker may be held for 9 s, and not 5. Files that the last call did not open still wait in turn.
