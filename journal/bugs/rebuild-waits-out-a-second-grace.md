# rebuild-waits-out-a-second-grace: lost floors were rebuilt after 150 s

**Found by** the list of known issues.

**Showed.** Six ordinary boxes died. After 90 s, none of the 120 floors that they alone had held was rebuilt.

**Cause.** A keeper's 90 s for silent holders began only when their stand-ins had reported the loss.

**Fix.** It does not wait for a holder that the ledger has recorded as silent.

**Test.** `TestFloorsWhoseHoldersHaveAllDiedAreRebuiltWithinNinetySeconds`.

**Cost.** A cut that hides all three holders for about a minute now has their floors rebuilt, at eight a second for each keeper.
