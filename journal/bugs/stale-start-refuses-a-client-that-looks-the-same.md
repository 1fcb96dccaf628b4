# stale-start-refuses-a-client-that-looks-the-same: one client's stale S3 download costs another its ranges

**Found by** an independent reading of the judges.

**Showed.** After a stale start, a box gave 412 to bare later ranges of that name from every client with the same address and `User-Agent`, until one of them began again.

**Cause.** Those were all that it knew a client by.

**Fix.** Behind a proxy, it also goes by `X-Forwarded-For`. A client there that changes its address in mid-download is no longer known, like one that comes directly.

**Open** behind NAT. The other client sends the very bytes that the first would to resume, so any rule that serves one joins two versions for the other. [The options](../s3-ranges-in-a-cut.md). The lab's clients share an address, so the fault check files this 412 under this bug's name, and `lab/promises` blames it.

**Test.** `TestAStaleStartBehindAProxyRefusesNoOtherClientAndNoOtherEndsIt` in `internal/frontend/s3`. `TestKnownIssueAStaleStartRefusesNoOtherClientThatLooksTheSame` is expected to fail.
