# hinted-part-is-404-at-a-host-name: a hinted part was not held at a host name

**Found by** an independent tester of the riders' port.

**Showed.** It got 404 at once, unless its URI was relative.

**Cause.** The path's first folder was taken for a bucket.

**Fix.** A hint is resolved both ways.

**Test.** `TestAReadIsHeldOnlyUntilItCanBeAnsweredOrItsTimeIsUp` in `internal/read/hls`.

**Cost.** None.
