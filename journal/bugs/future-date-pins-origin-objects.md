# future-date-pins-origin-objects: what was fetched under a wrong date was never checked with its origin again

**Found by** the independent reviews of `903b918`.

**Showed.** An object with `max-age=2` was first fetched while the date was a year ahead. With every clock right again, all
boxes served it unmarked, and never asked the origin.

**Cause.** Its lifetime was added to the date in its record, and a date that was yet to come was believed.

**Fix.** A record from more than a second ahead is overdue. The origin's next answer then holds for a lifetime by the
monotonic clock, as any 304 does. A record is also at least as old as the ledger's own time says, so it is not fresh again
when its date comes round.

**Test.** `TestWhatWasFetchedAtADateYetToComeIsOverdue` and `TestWhatWasFetchedAtAWrongDateIsNotFreshAgainWhenThatComes` in
`internal/read/origin`, which fail without the fix. The case prints "it was fetched again".

**Cost.** A box whose date is behind asks the fetching box once about an object that is new.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
