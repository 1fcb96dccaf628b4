# releasing-a-version-prolongs-the-one-before: a version outlived its rule

**Found by** an independent tester of the ledger.

**Showed.** 90 s after its rule stopped keeping it, a version could still be read.

**Cause.** When a version was replaced was known only from its successor, which had been released.

**Fix.** The version takes that time over (`catalog/replaced.go`), for the rule and for an expiry.

**Test.** `TestErasingAVersionNeitherProlongsNorShortensTheOneBefore` in `internal/ledger/catalog`.

**Cost.** Two rows for each such version. A successor that was released before format 5 has left no time.
