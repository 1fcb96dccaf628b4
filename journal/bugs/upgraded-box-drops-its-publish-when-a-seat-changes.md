# upgraded-box-drops-its-publish-when-a-seat-changes: in mid-upgrade, an upgraded box's publish became 404

**Found by** an independent check of [a fix](voters-with-no-majority-answer-differently.md).

**Showed.** No two voters' catalogues were alike. An upgraded voter took the first's, and acknowledged a publish. The first lost its seat, the next one's catalogue was taken, and that had refused it. Its bytes went to `lost+found`.

**Cause.** A box acknowledged by a choice that was no majority's, and chose again by the order of the seats. In simulation, a majority of two in three also ended when a spare took one's seat, and the tie went the same way.

**Fix, in part.** A box acknowledges and deletes only once a majority of the voters have its catalogue. It notes that on its disk and tells whoever asks, and such a catalogue wins a tie, up to the first attestation.

**Open.** Voters who had that catalogue may lose their disks or seats, until another is commoner or none of them is left. Format 4 has no entry to record the choice. Letting the note beat a commoner catalogue was rejected, since a box may since have taken a snapshot from one that differs.

**Test.** `TestAnUpgradedBoxAcknowledgesNothingByACatalogueThatIsNoMajoritys` and `TestAMajoritysCatalogueOutlastsTheSeatOfOneWhoHadIt` in `internal/ledger`. `TestAMajoritysCatalogueOutlastsAllTheVotersWhoHadIt` is expected to fail.

**Cost.** Where no majority of the voters agree, upgraded boxes hold each write for 20 s and give it 503, until enough voters are upgraded to make one: at worst one of three, or two of four or five.
