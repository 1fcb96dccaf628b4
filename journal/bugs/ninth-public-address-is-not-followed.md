# ninth-public-address-is-not-followed: a venue's ninth change of public address was not followed

**Found by** an independent tester of venues.

**Showed.** Its riders were taken for outsiders for ten minutes.

**Cause.** Each change was paid for from a budget that is meant for lies.

**Fix.** A change that the leader sees too costs nothing.

**Test.** `TestEachNewPublicAddressIsListedAndReachedWithinFifteenSeconds` in `internal/transport/mesh`.

**Cost.** An entry for each box at each real change.
