# k23-stale-if-error-has-no-end: `stale-if-error=2` lasted for ever

**Found by** an independent check of the promises.

**Showed.** The answer was served after 30 s.

**Cause.** Only zero was understood.

**Fix.** The time counts from the end of the origin's last word that the box knows of.

**Test.** `TestStaleIfErrorEnds` in `internal/read/origin`.

**Cost.** A box that has not heard of a 304 counts from the fetch, and refuses sooner.
