# upgraded-box-drops-its-publish-when-a-seat-changes: in mid-upgrade, an upgraded box's publish became 404

**Found by** an independent check of [a fix](voters-with-no-majority-answer-differently.md).

**Showed.** No two voters' catalogues were alike. An upgraded voter took the first's, and acknowledged a publish. The first lost its seat, the next one's catalogue was taken, and that had refused it. Its bytes went to `lost+found`.

**Cause.** A box acknowledges by a choice that is no majority's, and chooses again every 5 s by the order of the seats.

**Open.** No fix has been tried. The earlier fix stays, since without it the same loss needs no fault.

**Test.** None yet.

**Cost.** None.
