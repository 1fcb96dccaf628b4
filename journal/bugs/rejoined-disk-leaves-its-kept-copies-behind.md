# rejoined-disk-leaves-its-kept-copies-behind: "it can be switched off", with 16 last copies on it

**Found by** an independent tester of the operator's tools.

**Showed.** A revoked trusted box's disk was joined as an ordinary box, by the guide, and drained.

**Cause.** An ordinary box never looked at `kept/` or `released/`.

**Fix.** It counts them as orphans, so `status` shows them, and `drain` and `revoke` are refused with the way out. It can't bring them back, since an ordinary box's word is not enough. To refuse the disk at the start would have stopped boxes that run today.

**Test.** `TestAnOrdinaryBoxDoesNotLeaveWithATrustedOnesFiles` in `internal/custody/keep`.

**Cost.** None.
