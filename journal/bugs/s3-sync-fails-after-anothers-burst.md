# s3-sync-fails-after-anothers-burst: an `aws s3 sync` on a thin link fails just after an overload

**Found by** an independent check of [a fix](s3-sync-fails-behind-a-thin-link.md).

**Showed.** Begun after a burst of 16 puts, it failed 18 of 24 files. 0.2.0 took them all.

**Cause.** A line counted as overloaded for 30 s though it had emptied, and each refusal renewed that.

**Fix.** An overload ends with the last upload of its class. A sync that joins a burst which is still under way is [refused in part](long-burst-is-refused-in-part.md), as the burst is, and its own line can then keep the overload going.

**Test.** `TestAShortLineIsNoOverloadOnceAnothersBurstHasEnded` in `internal/custody/publish`.

**Cost.** In a new burst, the first 12 in line may wait for 55 s, and not 20.
