# late-box-serves-a-closed-file-by-its-number: `?version=N` skipped a late box's wait

**Found by** an independent check.

**Showed.** 11 to 20 s after a thin heal, a read by number got a bucket that had been made private, a revoked link's file and an erased version. Plain reads there were refused.
The same box gave a new site's `/` 400 until it had caught up.

**Cause.** A version's bytes never change, so a read by number never asked whether its box was late. Nor did a path that is no name.

**Fix.** Both wait for a trusted box's word, like any other read.

**Test.** `TestABoxThatHasHeardThatItIsBehindServesNoOldVersion` in `internal/read/delivery`, and `lab/doors`.
