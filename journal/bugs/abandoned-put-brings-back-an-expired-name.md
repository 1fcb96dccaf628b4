# abandoned-put-brings-back-an-expired-name: an abandoned put brought a forgotten name back

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** A name was overwritten, deleted and forgotten. A paused box then woke, and gave it the abandoned bytes.

**Cause.** A name with no record passed every fence.

**Fix.** Each bucket keeps the latest write among the names that it has forgotten. Its horizon would not do: each expiry brings that to the present, which would drop a live stream's next segment.

**Test.** `TestARequestIsTurnedBackByALaterChangeThatItsNameDoesNotShow` in `internal/ledger/catalog`.

**Cost.** One row a bucket.
