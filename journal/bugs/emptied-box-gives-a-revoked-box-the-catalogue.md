# emptied-box-gives-a-revoked-box-the-catalogue: a revoked box learnt private names from a site-mate with an empty disk

**Found by** an independent tester.

**Showed.** A box was revoked, and left running. When its site-mate started on an empty disk, it got a private name that was published 12 s after the revocation.

**Cause.** An empty box knows of no revocation, so it took the connection, and open connections were tested again only twice a second.
By reading, it also passed on entries that it had written and not yet applied, and a snapshot's pages as they came.

**Fix.** Every read and write of a connection, or of a lane, first asks whether the other box is revoked. A poll is answered only with entries that have been applied.
A snapshot's offer lists the revoked boxes, and a box that is taking it gives those none of it.

**What is left.** Until it has caught up, such a box still takes a revoked certificate, as one that has been off does. An offer from 0.2.0 has no list.

**Test.** `revoked_test.go` in `internal/transport/mesh`. In `internal/ledger`, `TestABoxPassesOnNoEntriesThatItHasYetToApply` and the last scenario of `TestSnapshots`.

**Cost.** A look into a map for each read and write between boxes, and a new field in an offer, which 0.2.0 ignores.
