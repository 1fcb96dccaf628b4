# voter-without-certificate-waits-for-a-leader: one of two voters that has lost its certificate can't join again

**Found by** an independent check of [a fix](revoked-half-joined-box-gets-its-grant.md), which caused it.

**Showed.** `box.crt` was removed by hand from one of two voters, and its key left. With a good token it did not get back in, and nothing could be published, in 2 runs of 2. With three voters it did.

**Cause.** Its grant needs a leader, and a leader needs its vote.

**Open.** No fix was tried. To give a voter its grant with no leader would also give it to one whose revocation the other box had missed. The fix stays, since handing out the network's keys was worse.

**Test.** `TestKnownIssueOneOfTwoVotersIsGrantedAgainWhenItHasLostItsCertificate` in `internal/transport/enrol` is expected to fail.
