# watch-of-a-missing-name-spins: at a deployed site, a watch of a missing name made 20 requests a second

**Found by** an independent check of the fix for [dropped-rewrite-strands-the-clients](dropped-rewrite-strands-the-clients.md), which caused it.

**Showed.** With no fault, each client made 237 requests in 12 s, where it had made 24 or 6.

**Cause.** A watch waits for one more than it has seen. That was taken for a stand-in's number, and got a 404 with the release's at once, which the next look did not have.

**Fix.** A read that waits for one more than a missing name's own number is waiting for a version to come.

**Test.** `TestAWatchOfAMissingNameIsNotToldOfEveryRelease` in `internal/frontend/web`, which fails without the fix.

**Cost.** A read that asks to wait is taken for a watch's if the number that it has seen is just one above the name's deletion. It is then refused until it asks without waiting.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. Beyond that it only read the change, and found nothing.
