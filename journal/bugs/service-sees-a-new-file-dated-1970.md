# service-sees-a-new-file-dated-1970: rivals saw a new file as dated 1970, with inode 0

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** Each of 15 seats was sold several times.

**Cause.** A call read a queued write, which has no version or date, and committed as if it had seen the saved file.

**Fix.** A queued file has a provisional number and date, and only a call that replaces it in the same group may go by it, so nobody sees it with others. Any other call waits for the commit.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** Calls on one hot name no longer run while the previous group commits.
