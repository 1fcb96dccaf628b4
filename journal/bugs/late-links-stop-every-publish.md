# late-links-stop-every-publish: with round trips of 3 s, no publish was acknowledged

**Found by** an independent tester of how lateness spreads, after the collapse among 4,000 boxes.

**Showed.** 79 publishes of 80 took effect, and got 503, though no packet was lost and the ledger had a leader.

**Cause.** A third box had a fixed 3 s to say that it had synced the entry. Voters' statuses and witnesses' heads had 1 s, a box's build 3, and a census 5.

**Fix.** `peer.Allow` adds four of the round trips that a box's answers have lately taken. A suspect gets no more than before.
The onset still costs the leader its office, and split votes then failed 2% of the publishes in one run and 40% in another. So a voter gives way to a rival whose seat comes first.
That makes a split rare, and not impossible: a test of whole elections, which always failed before, still failed now and then.

**Test.** `TestAWriteWaitsForAThirdBoxWhoseRoundTripTakesFourSeconds` in `internal/ledger`, and `TestALateVoterGivesWayOnceToARivalWhoseSeatComesFirst` in `internal/ledger/voting`.

**Cost.** A write whose only third box is slow is refused later, within its 20 s. A lease is still 7 s, so there are round trips that no publish survives.
A 404 and an operator's question still wait only 1.5 to 2 s for the leader's word, and get 503.
