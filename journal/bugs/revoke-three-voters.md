# revoke-three-voters: an operator's orders could leave the ledger without a majority, for good

**Found by** the independent reviews of `903b918`.

**Showed.** Three `revoke`s in a row stopped the ledger with seven trusted boxes up. So did draining one voter of three while
another was dead, or switching a leader off when `drain` said so.

**Cause.** A box left the roster first, and lost its seat afterwards, if a majority was left to take it away. And seats were
dismissed without a look at who would remain.

**Fix.** The order is turned round. The leader holds a removal or a revocation until the box has no seat. Every dismissal and
promotion waits for a roll call, which a majority of the voters that it would leave must answer. Seats change one at a time, so
rival orders can't get round that. If the dead are in the way they are dismissed first, so a stolen voter can always be revoked
while there is a leader. What an entry does is unchanged.

**Test.** The six tests of `depart_test.go` in `internal/ledger`, such as `TestAllFiveVotersMayBeRevokedAtOnce`, which fail
without the fix. The case prints "publishing went on".

**Cost.** Sending a voter away takes about three more round trips, and up to 8 s if others have just died. Each change of seats
takes one more. A leader of the release before does not hold orders back.

**Attack.** An independent check played 150 random networks of 1 to 7 trusted boxes in simulated time, with up to a minority dead, and
rival revocations, removals and drains of all but one. Every order was carried out at the first try, and the ledger went on.
