# small-side-shows-versions-as-lost: a side of a cut reported the other side's versions as lost

**Found by** an independent check of the fix for [all-holders-dead-shows-nowhere](all-holders-dead-shows-nowhere.md), which caused it.

**Showed.** With three sites of seven cut off, a trusted box there showed 21 to 25 versions as lost, and `fsck` advised publishing them again.

**Cause.** It left the silent holders out when it asked whether it was cut off itself, and most of the other sites answered.

**Fix.** A box with no leader in reach takes no version for lost because its holders are silent.

**Test.** `TestNorDoesASideOfSeveralSitesThatHasNoLeader` in `internal/custody/repair` fails without the fix. The case passes.

**Cost.** If a disaster takes the ledger's majority too, its lost versions show only once there is a leader again. The want of a leader has an alert of its own.

**Attack.** An independent check cut off three of seven real sites with two voters, and restarted one of those. No box showed a loss in 160 s.
With a leader, and all three holders of 23 versions killed, every trusted box that was left showed those 23 within about a minute.
