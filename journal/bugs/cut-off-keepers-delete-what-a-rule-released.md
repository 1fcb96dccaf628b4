# cut-off-keepers-delete-what-a-rule-released: a keeper that caught up by snapshot held nothing

**Found by** an independent review of the design.

**Showed.** Of 60 versions that a rule released in a cut, 7 were on no trusted box after the heal.

**Cause.** Only a live entry marked a floor copy to be held.

**Fix.** A trusted box holds any floor file whose end it did not see.

**Test.** `TestAFloorCopyWhoseReleaseItsTrustedBoxMissedIsHeld`, in `internal/custody/keep`.

**Cost.** What a publisher released, or was refused, while that box was away is also held for 30 days.
