# late-box-holds-a-read-of-a-moved-origin: a late box held a read for 98 s

**Found by** an independent check of earlier leads.

**Showed.** An origin moved during a cut, which healed at 0.5 Mbit/s.

**Cause.** A box that disagreed with its puller asked again 60 times, however long each took.

**Fix.** It asks again for 3 s.

**Test.** `TestAPullerThatDisagreesOnTheSettingsIsAskedAgainOnlyForAFewSeconds`.

**Cost.** None. Such a read is still refused until the box has caught up.
