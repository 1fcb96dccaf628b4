# origin-scan-blocks-new-keys: a scan at two boxes stopped an origin's new keys at all the others

**Found by** the independent reviews of `903b918`.

**Showed.** With made-up names asked of two boxes, a third refused 35 of 40 new segments that the origin had.

**Cause.** One allowance of misses served the whole network, two boxes' shares were all of it, and it was tested before a
key was known to be a miss.

**Fix.** A box that has had next to no misses of its own goes on when that is spent. A name that has expired or made way,
and whose record says so, is no guess and needs no allowance. At a box that is being scanned, a new key can't be told from a
guess without asking the origin, and is still refused.

**Test.** `TestScansAtSomeBoxesStopNoNewKeyAtAnother` in `internal/read/origin`, which fails without the fix. The case
prints "new keys were fetched".

**Cost.** A scan of many boxes brings the origin three more misses for each, and then one in 10 s, still 16 at a time at
most.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none. No test had a quiet box with
a miss of its own, and `TestOneMissOfItsOwnDoesNotMakeABoxPayForScansElsewhere` now does.
