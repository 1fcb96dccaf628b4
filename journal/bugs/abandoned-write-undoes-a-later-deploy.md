# abandoned-write-undoes-a-later-deploy: an abandoned write changed a later release's file

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** Of an acknowledged release's 20 unchanged scripts, 2 were deleted and 4 replaced.

**Cause.** An unchanged file gets no new record, and the fence looked only at the newest record.

**Fix.** A link counts as written at its bucket's present release. The release of a version has a fence too.

**Test.** `TestARequestIsTurnedBackByALaterChangeThatItsNameDoesNotShow` in `internal/ledger/catalog`.

**Cost.** An unanswered write of a release's file is dropped by any later deploy of its bucket.
