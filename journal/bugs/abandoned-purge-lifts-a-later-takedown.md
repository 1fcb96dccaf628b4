# abandoned-purge-lifts-a-later-takedown: an abandoned purge ended a later takedown

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** A file that was deleted with 204 was served again when a paused box woke.

**Cause.** A purge had no fence, though it ends deletions.

**Fix.** It is turned back by any takedown under its prefix that is newer than its fence.

**Test.** `TestARequestIsTurnedBackByALaterChangeThatItsNameDoesNotShow` in `internal/ledger/catalog`, and `lab/e2e/gate`.

**Cost.** Such a purge is dropped whole.
