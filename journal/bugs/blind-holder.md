# blind-holder: a box that could not get the ledger was counted as a holder for ever

**Found by** the independent reviews of `903b918`.

**Showed.** A box came back with an empty disk, and its file system was too small for the ledger, or no trusted box was there to make a snapshot.
After 90 s, 10 and 19 of 30 versions were below the floor, and `floor_copies_short` was 0. Switched off, the same box was replaced in 50 s.

**Cause.** Only silence was timed. This box answered every comparison, and then refused the list of versions or passed over those that it had not
heard of. Its co-holders presumed that it would catch up.

**Fix.** Whatever a box can't account for uses up the grace, as silence does (`repair/unsure.go`). It says which of the listed versions it is unsure
of, and a list that fails counts for all. The time is kept by version, so a box that is merely behind keeps its older copies. That covers a box that
kept its files and lost only its ledger, too. After 20 s such a copy is shown as short, and no longer keeps an unnamed copy from being named.

**Test.** `TestABoxThatCannotGetTheLedgerIsReplacedAndThatIsUndoneWhenItCan` and the three after it in `internal/custody/repair`, which fail without
the fix. The case prints "repaired in" under 60 s, in both modes.

**Cost.** One more field in the reply to a list, which older boxes ignore. A box that takes over 30 s to fetch a snapshot now has its copies made
again, at the bounded rate, and the surplus goes afterwards.

**Attack.** An independent check kept 8 of 12 boxes from the ledger through 100 publishes, and then 6 of 12 through 100 releases. That made 98 and 147
copies, within two minutes, and no more after. The second lot were of released versions, among boxes that had not heard so. All settled afterwards.
It also found [away-then-blind](away-then-blind.md), which is fixed.
