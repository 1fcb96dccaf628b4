# cure-keeps-the-other-sides-validators: after the cure for two ledgers, an origin was asked about one name with another's validator

**Found by** an independent tester of the fix for [cure-serves-the-other-sides-bytes](cure-serves-the-other-sides-bytes.md), whose sibling it is.

**Showed.** Both sides had pulled from one origin, under the same numbers. After the cure a box of the other side took a 304 for 23 of 24 names that had changed, and every box served their old bytes, unmarked.

**Cause.** When an origin sends the same bytes again, the box remembers the new validator. It did so under the version's number.

**Fix.** It does so under the upload's id, which no other version has in any history.

**Test.** `TestWhatAnOriginSaidOfOneHistorysVersionIsNotSaidOfAnothers` in `internal/read/origin`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester had both sides pull the same 24 names, which the origin then touched and changed twice while only the other side asked. After the
cure none of 768 reads gave the old bytes unmarked.
