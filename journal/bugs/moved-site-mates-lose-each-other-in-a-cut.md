# moved-site-mates-lose-each-other-in-a-cut: two boxes that moved in a cut-off site never found each other

**Found by** an independent tester of venues.

**Showed.** Each refused what the other had.

**Cause.** Only trusted boxes passed on hints of new addresses.

**Fix.** Site-mates do too.

**Test.** `TestOrdinarySiteMatesThatHaveMovedMeetAtOneThatStayed` in `internal/transport/moved`.

**Cost.** A stolen box can add one wrong address to those that a site-mate which has moved tries.
