# loan-brings-back-a-takedown-by-a-plus-or-semicolon: a box that was behind served an alias that had been taken down

**Found by** an independent tester.

**Showed.** A client with cookies had 404 for `annual+report.pdf`, and then the bytes.

**Cause.** The alias's loan satisfied the client's bound, though the name that covers it was read from the old catalogue.

**Fix.** A read lists the other names that it rests on. A loan counts only as far as each of those is known to be unchanged.

**Test.** `TestALoanCountsOnlyWhileTheNamesThatItsReadRestsOnAreUnchanged` in `internal/read/delivery`, and `TestAFetchedAnswerRestsOnEachNameThatMayCoverIt` in `internal/read/origin`.

**Cost.** A box that is behind asks about up to three more names for such a URL, and waits for the ledger if one has changed.
