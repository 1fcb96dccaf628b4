# future-date-stops-the-ledger: voters that had heard a date in the future refused those that had not

**Found by** the independent reviews of `903b918`.

The cause, the fix and the test are those of [trusted-pair-stays-expired](trusted-pair-stays-expired.md).

**Attack.** An independent tester moved real voters' clocks a year ahead, 300 years ahead and ten years back, restarted them all, and joined boxes during and after a
wrong date: publishing always went on. The test fails without the fix, but the case fails only once [long-cut-never-heals](long-cut-never-heals.md)'s admission of expired members is taken out too.
One sibling remains, seen in two runs of two and not with the clocks left alone: a box that went off under a future date takes an ordinary box that joined later for expired, so while
every trusted box was down it answered 503 for a name that this site mate served, and it recovered a second after they came back.
