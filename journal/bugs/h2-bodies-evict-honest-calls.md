# h2-bodies-evict-honest-calls: strangers' large HTTP/2 bodies got honest calls of 200 KB evicted

**Found by** the strangers' attacks, run again and again before they joined CI.

**Showed.** `HTTP2 bodies that wait` failed 1 run of 7 on four cores: 3 of 232 large calls were reset. On two cores, a log of evictions had honest calls
of 755 KB chosen while strangers of 2 MB stayed.

**Cause.** In a flood the victim comes from the size class that holds most. A stranger's request grows through three classes on its way in. On a busy box they held
21, 20 and 19 MB, and the honest calls were in the first, and the oldest there. The failure on four cores was not logged, so that it had this cause is inferred.

**Fix.** The victim comes from the largest class that holds over half as much as any.

**Test.** `TestAFloodOfGrowingRequestsLosesItsLargestBeforeAnHonestOne` in `internal/httpd/connlimit`, which fails without the fix. The attacks are as they were.
On two cores this one still fails, by timeouts: see [h2-unread-on-a-starved-box](h2-unread-on-a-starved-box.md).

**Cost.** Beside a flood of small connections, honest large ones begin to be evicted when they hold a third of the port, where it was half.

**Attack.** An independent tester read the change, saw its test fail without it, and ran the attack once on four cores, where none of 236 large calls failed. No
new attack was tried.
