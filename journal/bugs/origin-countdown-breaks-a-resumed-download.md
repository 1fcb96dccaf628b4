# origin-countdown-breaks-a-resumed-download: an unchanged file got a new ETag at each check

**Found by** an independent check.

**Showed.** Resuming with `If-Match` got 412.

**Cause.** `Cache-Control` was compared with its numbers.

**Fix.** Those make no version. The puller's verdict carries the latest header to readers.

**Test.** `TestALifetimeThatCountsDownMakesNoVersionAndStillReachesReaders`.

**Cost.** The latest number is only in memory. After a restart, a 304 with no `Cache-Control` goes by the record's.
