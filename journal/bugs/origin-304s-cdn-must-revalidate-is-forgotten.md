# origin-304s-cdn-must-revalidate-is-forgotten: a `must-revalidate` for CDNs that first comes in a 304 is not kept

**Found by** an independent check of the fixes.

**Showed.** A stale copy was served in an outage after three such 304s.

**Cause.** `changesHeaders` did not compare the directives for CDNs.

**Fix.** It does, so such a 304 leads to a new version, like any other change of headers.

**Test.** `TestWhatCDNsAreFirstToldInA304IsKept` in `internal/read/origin`.

**Cost.** One more fetch for each such change.
