# upgraded-files-have-no-tenure: after an upgrade and a restore, an acknowledged upload could be taken for a failed one

**Found by** an independent tester, by reading.

**Showed.** Only in a test. A box that is upgraded from `903b918` knows no tenure until the next election, so the tickets of its files have none. The ledger then went back to before such a ticket, and elected.
Once it had passed the ticket, it said that the upload's bytes would never be wanted.

**Cause.** With no tenure there was only the epoch to go by, and a restore keeps that.

**Fix.** A restore is followed by an election, whose tenure is recorded. So a ticket with no tenure, at a position where the catalogue has one, is treated as one that an election cut short.
Its file is kept in doubt, or set aside if there is a sign of a restore. A file that is labelled with its version was already kept.

Such a file has no ticket from which to count its 30 days, and stayed in doubt for good. They now run from the end of the tenure that has its version's position, since any restore that lost the version came before that.

**Test.** `TestAFileWithNoHistoryIsNotTakenToBeOfAHistoryThatTheCatalogueKnows` and `TestTheDoubtOfAFileWithNoTenureAndNoTicketEnds` in `internal/ledger`, which fail without the fix.

**Cost.** Some uploads that fail during an upgrade are kept in doubt, where they were deleted. One with no ticket is kept until 30 days after the next election, or until a floor copy needs its room.

**Attack.** An independent check saw both tests fail with the fix undone. On real boxes it upgraded only the ordinary ones, published 40 files, and restored the voters with this build, with a sign and without.
The voters held back their votes and the files stayed, so the fix itself was not reached. Voters that came back with `903b918` had 35 deleted: see [what is open](restore-from-before-the-upgrade-deletes-files.md).

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
