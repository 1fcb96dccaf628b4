# starved-box-neither-answers-nor-refuses: with a third of its CPU, a site left reads unanswered for 10 s

**Found by** an independent tester of the system's limits.

**Showed.** 40 to 71% of plain clients' reads got no answer and no refusal.

**Cause.** The gate set no limit until a timer was 100 ms late, and the queue was elsewhere: in other boxes' sockets, and at the fetcher's lock. Reads that waited for the ledger passed no gate.

**Fix.** A miss, or a wait for the ledger, [needs a turn and a place](../pools.md) before it does any work, and is refused if it can't have them in time.

**Test.** `TestABoxThatLosesMostOfItsCPUServesWhatItCanAndRefusesTheRestInTime`, `TestOnlySoManyReadsWaitForTheLedgerAndTheRestAreRefusedAtOnce`.

**Open again.** Calm reads have become cheaper, so the same share of the CPU is less, and the case fails. [The pools](../pools.md#a-cheaper-calm-read-makes-a-third-of-the-cpu-less) have the figures, and what was tried.
