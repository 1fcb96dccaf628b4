# revoked-voters-cannot-be-recovered-to: no box follows a recovery on a voter that was revoked

**Found by** an independent tester of the operator's tools.

**Showed.** After a forced recovery the lost voters were revoked, as the guide says. Their disks turned up with ten more publishes. A second recovery on one of them
was followed by no other box. No file was lost.

**Cause.** A box speaks to none that its own catalogue has as revoked. It must not, since a thief could run the same command. What was lacking was a way to take the history without its box.

**Fix.** `tidewater recover --from DIR`, on a trusted box that is not revoked, takes the history on any stopped box's disk.

**Test.** `TestAnOperatorGoesBackToTheLedgerOfAVoterThatWasRevoked` in `lab/e2e`.

**Cost.** None.
