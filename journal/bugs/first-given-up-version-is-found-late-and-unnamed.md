# first-given-up-version-is-found-late-and-unnamed: a version reached `lost+found` twice, first with no name

**Found by** the outside check.

**Showed.** After a forced recovery, the first versions that it gave up appeared under `-/unnamed`, and later under their names.

**Cause.** Their tickets were of the history that was kept, so their holders waited 55 s for those to end. Keepers waited only 30 s.

**Fix.** Keepers wait 90 s, and longer for a large version. A holder that is away for longer still leads to both.

**Test.** `TestAGivenUpVersionIsAdoptedOnlyUnderItsNameThoughItsTicketHadYetToEnd`.

**Cost.** A given-up version that only keepers have is adopted a minute later.
