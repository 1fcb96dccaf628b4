# new-disk-refills-spare-copies-first: urgent copies queued behind paced ones

**Found by** an independent tester of custody.

**Showed.** The floor was whole 132 s after an empty disk returned, where 60 are promised.

**Cause.** A pass waited for each version in turn.

**Fix.** It fetches all that are urgent first, and gives paced ones 10 s before it looks again.

**Test.** `TestAnEmptyDiskFetchesTheVersionsThatAreShortBeforeThoseThatAreNot`, in `internal/custody/repair`.

**Cost.** A paced copyset is surveyed every 10 s.
