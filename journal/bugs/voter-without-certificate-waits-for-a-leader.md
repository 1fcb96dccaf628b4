# voter-without-certificate-waits-for-a-leader: one of two voters that has lost its certificate can't join again

**Found by** an independent check of [a fix](revoked-half-joined-box-gets-its-grant.md), which caused it.

**Showed.** `box.crt` was removed by hand from one of two voters, and its key left. With a good token it did not get back in, and nothing could be published, in 2 runs of 2. With three voters it did.

**Cause.** Its grant needs a leader, and a leader needs its vote.

**Fix.** A certificate is public, and says only what the roster does. Any trusted box certifies a member's own key again, with no token and no leader, as it does
for a renewal. It hands over no secret, so a box whose revocation it has missed gains nothing that a renewal would not give it.

**Test.** `TestAVoterThatTheLedgerCannotDoWithoutGetsItsLostCertificateBack` in `internal/box`. In `internal/transport/enrol`,
`TestOnlyAMemberThatHasAllElseGetsItsCertificateBack` and `TestReclaimingNeedsTheKeyAndGivesNoSecret`.
