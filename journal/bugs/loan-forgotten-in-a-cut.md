# loan-forgotten-in-a-cut: a box that was cut off again went back from the version that it had been lent

**Found by** an independent check of the fix for [heal-refuses-everything](heal-refuses-everything.md).

**Showed.** A box that was catching up served a lent version, and a lent deletion's 404, for 12 s. Then its link failed again. It served the version before and the deleted bytes,
and gave 503 to its own readers with cookies.

**Cause.** A loan lasted 7 s, and was used only by a read that would wait. A box that is cut off never waits. Placement also dropped the lent bytes, since it took a version that the catalogue lacks for released.

**Fix.** A loan is written to disk before anything is answered by it, and kept until the catalogue has got as far. A box that is not fresh decides by its catalogue and its kept loans together,
by the usual rules. If a loan can't be kept, it is not used. Placement leaves alone a version that is beyond the box's position.
The same check saw a page whose deletion was lent refused in place of its fallback. It now gets that.

**Test.** `TestABoxThatIsCutOffAgainDoesNotGoBackFromWhatItWasLent` and `TestNothingIsAnsweredByALoanThatCannotBeKept` in `internal/read/delivery`, which fail without the fix;
`loan_test.go` in `internal/read/version` and `internal/ledger`; `internal/ledger/borrowed`. The check's script passes, also with a restart in the second cut.

**Cost.** A new folder, `ledger/loans`, of at most 32 MB, which earlier builds ignore. The first read by each loan waits for a small synced write. With about 8,000 names kept, or a disk that takes
no writes, other changed names wait for the catalogue. In a cut, a box that has answered by a loan and can't get those bytes whole gives 503, unless it knows the version just before: a deletion may lie between.
A client with a lent release's cookie still gets 503 in a cut for the bucket's names that were never lent.

**Attack.** An independent tester lent a real box new versions, a release and a deletion, and then cut it off and restarted it. It never went back, and dropped its loans after the heal.
But the fix caused two refusals in the cut: a route that gets a lent fallback is refused on a reload, and one `HEAD` or range by a loan hides the box's whole copy of a name that was published twice.
