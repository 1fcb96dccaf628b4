# revoked-voters-cannot-be-recovered-to: no box follows a recovery on a voter that was revoked

**Found by** an independent tester of the operator's tools.

**Showed.** After a forced recovery the lost voters were revoked, as the guide says. Their disks turned up with ten more publishes. A second recovery on one of them
was followed by no other box, though the guide and `recover` said that it would be. No file was lost.

**Cause.** A box speaks to none that its own catalogue has as revoked.

**Open.** It must not. A thief who has a revoked trusted box can run the same command, and the others would be sent the same bytes. To follow the operator would be
to give every such thief the network. So the word has to come from a trusted box that is not revoked. The guide now has the revoked box's ledger copied to one, and recovers there.
`status` at the revoked box still only says that the others are out of reach.

**Test.** `TestKnownIssueBoxesFollowARecoveryOnAVoterThatWasRevoked` in `lab/e2e` is expected to fail. `TestAnOperatorGoesBackToTheLedgerOfAVoterThatWasRevoked` goes by the guide.

**Cost.** None.

**Attack.** An independent tester followed the guide's new section once on eight boxes, with ten publishes that only each history had. Every box then served the
30 versions of the one that was kept, each had its floor, and the other's ten were set aside. The case with no trusted box that both histories accept was not
tried.
