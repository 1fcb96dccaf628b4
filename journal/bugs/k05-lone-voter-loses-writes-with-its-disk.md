# k05-lone-voter-loses-writes-with-its-disk: the only voter that 0.1.0 had left lost acknowledged writes with its disk

**Found by** the project's own list of assumptions, and shown by an independent tester of the promises.

**Showed.** Put back from an image, it led on without eight publishes.

**Cause.** A ledger from before format 4 is not marked as forming.

**Fix.** The voters are counted. One takes only changes to the roster.

**Test.** `TestTheOnlyVoterThatAnEarlierBuildLeftTakesOnlyChangesToTheRoster` in `internal/ledger`.

**Cost.** Such a network needs two more trusted boxes before it publishes again.
