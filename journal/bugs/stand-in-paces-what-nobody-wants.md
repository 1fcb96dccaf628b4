# stand-in-paces-what-nobody-wants: a fourth floor copy stayed for minutes after a heal

**Found by** `lab/promises` with seed 31006: 67 versions, of two copysets.

**Cause.** A stand-in on the small side of a cut fetches 50 KB a second. After the heal it fetched nothing more, but still waited out that rate for
each remaining version, and could not let go until the pass had ended.

**Fix.** A copy's terms are worked out for each version, and again every second while it waits. A pass ends once it is unwanted.

**Test.** `TestAStandInLetsGoSoonAfterAHealThoughItWasFetchingSlowly` in `internal/custody/repair`.
