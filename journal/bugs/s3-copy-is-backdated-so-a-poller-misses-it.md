# s3-copy-is-backdated-so-a-poller-misses-it: a poller never saw a file that was copied into place

**Found by** an independent tester who tried public bug reports.

**Showed.** `curl -z` exited 0, and kept the old bytes.

**Cause.** A copy had its source's date, so that [a mirror would miss no slow upload](s3-mirror-misses-a-slow-upload.md).

**Fix.** From format 5 a copy is dated at its commit, and the ledger notes that date beside its source. An upload that began before it is dated just after it. If the source is replaced while the copy is being made, the copy is dated just before the new version.

**Test.** `TestACopyIsDatedWhenItIsMadeAndBeforeItsSourcesNextVersion` in `internal/ledger/catalog`.

**Cost.** One row for each version that has been copied. If a name is copied during its upload, a sync from a disk misses a change of equal size that was made during that upload too.
