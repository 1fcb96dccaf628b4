# upgrade-strands-a-gone-origins-queries: a bucket that listed nothing was at its quota for good

**Found by** an independent tester.

**Showed.** 0.2.0 had taken its origin away, with more answers to queries than one entry releases.

**Cause.** [The sweep](../gone-origins.md) looked for them only when an origin went in format 5.

**Fix.** It also looks as that format begins.

**Test.** `TestTheAnswersThatFormat4HadYetToReleaseGoWhenFormat5Begins` in `internal/ledger/catalog`.

**Cost.** None.
