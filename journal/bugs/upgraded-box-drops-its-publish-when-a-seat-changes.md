# upgraded-box-drops-its-publish-when-a-seat-changes: in mid-upgrade, an upgraded box's publish became 404

**Found by** an independent check of [a fix](voters-with-no-majority-answer-differently.md).

**Showed.** No two voters' catalogues were alike. An upgraded voter took the first's, and acknowledged a publish. The first lost its seat, the next one's catalogue was taken, and that had refused it. Its bytes went to `lost+found`.

**Cause.** A box acknowledged by a choice that was no majority's, and chose again by the order of the seats. In simulation, a majority of two in three also ended when a spare took one's seat, and the tie went the same way.

**First fix.** A box acknowledged only once a majority of the voters had its catalogue, and noted that on its disk. But format 4 has no entry to record the choice, so it still ended with those voters' disks or seats.

**Fix.** Nothing is acknowledged in format 4 any more. [The migration](../retiring-format-4.md) records a majority's catalogue in the log first.

**Test.** `TestAMigrationWaitsForASilentVoterWhileTheOthersDiffer` and `TestVotersOfWhichNoMajorityAgreeGiveOneAnswerAfterAMigration` in `internal/ledger`.

**Cost.** While a voter is silent and the rest have no majority's catalogue, writes get 503.
