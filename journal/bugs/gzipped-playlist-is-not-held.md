# gzipped-playlist-is-not-held: a playlist that came gzipped held no read

**Found by** an independent tester of the riders' port.

**Showed.** `_HLS_msn` got the old playlist at once.

**Cause.** Its stored bytes were parsed.

**Fix.** They are decoded first, within the size limit.

**Test.** `TestAReadIsHeldOnlyUntilItCanBeAnsweredOrItsTimeIsUp` in `internal/read/hls`.

**Cost.** None.
