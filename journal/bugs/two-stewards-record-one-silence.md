# two-stewards-record-one-silence: a test forbade a harmless entry that deputies can make

**Found by** repeated runs of the unit tests.

**Showed.** `TestADeadBoxsSmallCopiesAreRemadeByTwoEntriesAndAFewMessages` counted three entries, in about 1 run of 100.

**Cause.** The test's. It dates from when only one steward could record a silence. Now a deputy does too, 4 s later by its own probes. Those may have begun sooner than the first steward's,
whose report may also be 3 s on its way. In the simulation all boxes tick together, so both then record at one moment. The second entry changes nothing.

**Fix.** The test allows one more entry, if that only repeats the silence of the one before, and came within 100 ms of it. Two changes to the product were tried first:

| change | result |
| --- | --- |
| The first steward also counts the time since the report came. | 9 failures in 900, as before. |
| A deputy waits half a tick, and looks at the ledger again. | None in 500. But real boxes don't tick together, so it would only have delayed a repair to suit the test. |

**Cost.** None.
