# s3-sync-fails-after-anothers-burst: an `aws s3 sync` on a thin link fails just after an overload

**Found by** an independent check of [a fix](s3-sync-fails-behind-a-thin-link.md).

**Showed.** Begun after a burst of 16 puts, it failed 18 of 24 files. 0.2.0 took them all.

**Cause.** A line counts as overloaded for 30 s, and each refusal renews that.

**Open.** No fix has been tried.

**Test.** `TestAShortLineIsNoOverloadOnceAnothersBurstHasEnded` in `internal/custody/publish` is expected to fail.

**Cost.** None.
