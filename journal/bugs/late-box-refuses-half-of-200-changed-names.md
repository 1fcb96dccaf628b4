# late-box-refuses-half-of-200-changed-names: a box that catches up on a thin link refuses many changed names

**Found by** an independent tester.

**Showed.** Of 200 changed names that were read at once behind a link of 1 Mbit/s, half or more were held for 9 s and got 503.

**Cause.** A box has 16 questions open at a time, and each round of them waits behind an answer of its own catch-up, for 1 to 2 s.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueALateBoxServesTwoHundredChangedNamesAtOnceOverAFullLink` in `lab/doors` is expected to fail. Its links have no bandwidth, so a round trip of 1 s stands for that wait. It would not notice a fix that only put the questions first.
