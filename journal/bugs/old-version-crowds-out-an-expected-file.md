# old-version-crowds-out-an-expected-file: one file's two versions take an unchanged file's room

**Found by** an independent tester.

**Showed.** While a film's next version came, an expected floor plan was pushed out, and got 503 in a cut.

**Cause.** A survey goes through the names in order, and charges both versions at once. Names that sort later find no room.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAnUnchangedFileIsKeptWhileAnothersNextVersionComes` in `internal/placement/expect` is expected to fail. It looks at the leases, and not at a read.
