# recovery-commits-a-publish-with-no-bytes: a forced recovery committed publishes whose bytes were gone, and retention then deleted the last good versions

**Found by** an independent tester of the operator's tools.

**Showed.** The leader was cut off under load. The other voters went on, and the holders deleted the uploads that it never committed. Those voters were lost, and the recovery was made on the old leader.
36 to 66 of 128 names then had a newest version with no bytes. With `retain --versions 1` their acknowledged versions were released too.

**Cause.** A recovery committed whatever a seat's log had, since any of it might have been acknowledged.

**Fix.** Only what is under a signed head is acknowledged, so a recovery [drops the rest](../recovery.md#which-history). It also asks every box in reach, and a holder that deleted a file has the entry that released it.

**Left.** If every box that has a release is silent, the version comes back, and `status` shows it as lost unless a copy was out of reach too. Release it again.

**Test.** `TestARecoveryOnADeposedLeaderCommitsNoneOfItsUnsignedEntriesAndGivesNoNumberTwice` in `internal/ledger`.

**Cost.** That of [the acknowledgement](../signed-acknowledgement.md).
