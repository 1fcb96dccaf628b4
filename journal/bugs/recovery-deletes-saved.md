# recovery-deletes-saved: after a forced recovery, boxes destroyed intact copies of acknowledged versions

**Found by** the independent reviews of `903b918`.

**Showed.** Three sites lost power, their voters for good, and the operator recovered as the guide says. The sites' other boxes came
back and deleted the last copies of up to 12 of 12 versions. Every client with a cookie went backwards. Nothing said that revocations and `--private` were undone too.

**Cause.** Custody took "no record, and I am past that position" for a release, and a read took "I am past the cookie" for having what
it stood for. A new epoch is past everything.

**Fix.** A position now goes with its *tenure*, which names one leader's stretch of one history. The catalogue keeps them, with the gaps that
recoveries left, and a floor file's name has one. An absence deletes a file only if the catalogue has that very entry. Otherwise it goes to `set-aside/` with its
object's name, shows in `status` and `floor_set_aside`, and comes back if its history does. A cookie in a gap gets 503 until the name is published again. `recover` says what it undoes.

**Test.** `TestAfterARecoveryOnlyWhatTheKeptHistoryShowsToBeDeadIs` and `TestAHistoryThatWasWrittenOverIsForeign` in `internal/ledger`,
`TestAnotherHistorysFilesAreSetAsideAndComeBackWithIt` in `internal/custody/repair`, and three lines of the table in `internal/read/version`, which fail
without the fix. `absence.pml` in `internal/custody/rules` is a Spin model of the rule. The case prints `nothing was deleted, and nobody went back`.

**Cost.** Data format 3, with no way back to 2. Two rows for each election. Files stay until the operator removes them. A client that saw a release which was given up is refused
that bucket until it is given a name of a newer one.

**Attack.** An independent check read every path that removes a floor file: a release, a dead ticket, a jump of the catalogue, letting go, a corrupt copy that makes
way, a publisher's abort, and the review of `set-aside/`. It broke one, [a ticket that spans a backup](backup-takes-a-publish-for-failed.md), and took a
[cookie backwards](new-epoch-hides-a-lost-version.md). Files that are set aside are charged, and show in `status`. On real boxes that were upgraded from data format 2, released files
of both formats left every disk, before and after a recovery, though one box was down and lost its ledger. By the code, a box that learns of such a release only
by a snapshot, after a recovery, sets a file of the old format aside. The test of the label's format fails with the raise taken out.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
