# reserve-stops-a-full-origin-bucket: an origin's bucket could not make way once only the room for a repair was left

**Found by** an independent check of the fixes.

**Showed.** A fetch got 507, though its quota would have evicted as much.

**Cause.** The reserve was tested before the eviction.

**Fix.** A record passes if its quota evicts as many bytes, from format 5. The publisher leaves such a fetch to the ledger.

**Test.** `TestAFullOriginBucketMakesWayThoughOnlyTheRoomForARepairIsLeft` and `TestAFetchThatTakesTheRoomOfOthersIsLeftToTheLedgerInAFullNetwork`.

**Cost.** None.
