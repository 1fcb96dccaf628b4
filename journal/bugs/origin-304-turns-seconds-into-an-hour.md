# origin-304-turns-seconds-into-an-hour: a 304 made 2 s an hour

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** The old bytes were served unmarked.

**Cause.** What the origin told CDNs was not kept.

**Fix.** It is kept with the record, and a 304 replaces only what it has.

**Test.** `TestWhatCDNsWereToldOutlastsA304` in `internal/read/origin`.

**Cost.** A few bytes for each such record.
