# rotten-log-keeps-a-site-mate-from-catching-up: one bad byte in a log kept another box behind

**Found by** an independent tester of disk faults.

**Showed.** In a cut, a box served an old version beside a site-mate with a sound catalogue.

**Cause.** A damaged run gave a plain error, and only a forgotten one led to a snapshot.

**Fix.** A run that can't be read counts as forgotten.

**Test.** `TestARunThatHasRottedCountsAsForgotten`.

**Cost.** None. Rot after the last checkpoint still needs another box.
