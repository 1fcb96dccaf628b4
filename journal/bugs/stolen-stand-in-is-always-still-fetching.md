# stolen-stand-in-is-always-still-fetching: a thief could keep a copyset at two copies until it was revoked

**Found by** a reading of how a thief slows repairs.

**Showed.** Ten minutes after a holder died, its stand-in still said that it was fetching. `status` showed the version as short.

**Cause.** To be still fetching was an excuse with no end, except in a drain. Co-holders asked only for a copyset's first version.

**Fix.** A new holder has a minute, and 16 kB/s for all of its copysets that have changed hands. That goes by the catalogue alone. A co-holder times it, and then the leader does. Co-holders ask for
16 versions from a random place, for as long as the holder says that it lacks any. A box that was replaced so is not chosen in the next one's place, or two thieves would take turns.
A deadline for each copyset alone was tried first, and would have replaced honest boxes that had many. [The wait is still too long](stolen-stand-in-has-a-thin-links-time.md).

**Test.** The three in `internal/custody/repair/deadline_test.go`. The one of an honest box passed before too.

**Cost.** A spot check names 16 versions, and not one. A box that waits for over a minute adds up the copysets once a minute.
