# rm-prefix-is-refused-until-a-recovery-is-confirmed: a takedown could not be repeated when the guide says to

**Found by** an independent tester of large content.

**Showed.** `rm --prefix` failed at every box, while a plain `rm` worked.

**Cause.** `Tidewater-Stale` meant both that the box was out of touch, and that a recovery was unconfirmed.

**Fix.** A listing that the leader has confirmed has `Tidewater-Current`, and the Go client then ends it with `ErrUnconfirmed`, which is an `ErrStale` too.

**Test.** `TestRmPrefixDeletesJustItsNamesOrFails` in `internal/cli`.

**Cost.** None.
