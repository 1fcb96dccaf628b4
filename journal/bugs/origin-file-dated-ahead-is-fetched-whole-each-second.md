# origin-file-dated-ahead-is-fetched-whole-each-second: an origin's file with a date in the future is never confirmed

**Found by** an independent tester.

**Showed.** One that was an hour ahead was fetched whole every second, though it had a strong `ETag`.

**Cause.** The lifetime that is guessed from its date is negative, and such a date passes for a change just made, so no validator is kept.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueAFileThatIsDatedAheadIsNotFetchedWholeEachSecond` in `internal/read/origin` is expected to fail.
