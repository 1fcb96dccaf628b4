# settled-passes-a-deployed-files-fourth-copy: the outside check did not count a deployed file's copies at the end

**Found by** an independent tester of the core, with copies planted in a real record. No box did this.

**Showed.** A fourth copy that was never let go failed `settled` if it was of a put, and passed if it was of a file that a release lists. A run would have waited 15 minutes for it, and then said nothing.

**Cause.** Staged files wait a day for their release, so the rule passed over every content that no put had sent. The rule before [its replacement](fourth-copy-outlasts-a-drain.md) did too. And the result of the wait was dropped.

**Fix.** A deployed file is held to the same as a put's, if a version of it is kept. A wait that runs out is recorded, and fails `settled`.

**Test.** Three plants of `TestOnlyABriefNewMoveExcusesAFourthCopyAtTheEnd` in `lab/promises` were missed without the fix. The real records of seeds 72813, 65537 and 79266 still hold P28, and so did a short new run, of seed 64654.

**Cost.** None. The rule still doesn't see `encoded/` or `staging/`, or what begins after the first moment of rest.

**Attack.** An independent check read the change, and ran nothing. It widens the versions whose copies are counted, adds one way to fail, and changes no limit, so the judge is at least as strict as before.
