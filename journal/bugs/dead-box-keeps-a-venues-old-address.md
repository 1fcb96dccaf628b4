# dead-box-keeps-a-venues-old-address: a dead box kept its venue's old public address

**Found by** an independent tester of venues.

**Showed.** Whoever had that address next got only private ones.

**Cause.** Every box's entry was believed for ever.

**Fix.** Where a site's entries differ, its ready boxes decide which addresses it still has.

**Test.** `TestADeadBoxDoesNotKeepAPublicAddressThatItsVenueHasLeft` in `internal/frontend/steer`.

**Cost.** None.
