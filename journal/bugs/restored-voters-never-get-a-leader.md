# restored-voters-never-get-a-leader: restored voters caught up from ordinary boxes, and then never had a leader

**Found by** an independent check.

**Showed.** Three voters were put back from a backup, and the entries that they lacked came from ordinary boxes just after they had taken their seats. All were ready, at one position, and waited for nothing.
Every publish was refused until all three were restarted.

**Cause.** A seat's log was brought up to the replica only as the voter sat down. Entries that came later by following ended the evidence against that log, and did not lengthen it.
So it was elected, and the replica passed over its entries as ones that it had.

**Fix.** The replica's own head is evidence like any that a box shows. A log that can't have it gets no vote, and a leader with one steps down. That leader starts Raft again from its replica,
and so does a seat with such a log after 3 s with no leader.

**Test.** `TestRestoredVotersThatCatchUpInTheirSeatsElectALeader` in `internal/ledger`, which fails both ways without the fix.

**Cost.** Such voters go about 3 s longer without a leader than those that had caught up first.

**Attack.** An independent check saw the test fail with the fix undone. Real boxes, with three voters and with five, went through 68 rounds of restores, power cuts and kills of the leader. Each had a leader again, and no number was given twice.
With two or three of three voters on the build before, 4 restores of 4 still had no leader until a restart. With one, 3 of 3 had.
It found late-catch-up-hides-a-restore: voters that catch up in this way may skip no terms, and then [a lifted rule](recovery-resumes-a-lifted-retention.md) deletes files.
