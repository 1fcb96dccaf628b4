# one-spoilt-rehearsal-costs-30-s: a leader whose commits took over 2 s stayed for over a minute

**Found by** `TestTheLeadLeavesABoxWhoseCableMakesCommitsSlowAndNotBefore` in `lab/faults`, on a machine whose disk was stalling.

**Showed.** "The ledger's commits are slow, and no other voter would do much better", though four healthy voters would have.

**Cause.** An heir must be prompt in each of eight rounds, so one slow sync on a shared disk fails them all. That is the likely reason here, but the syncs were not logged.
The leader then counted its 30 s of slow commits afresh.

**Fix.** While commits stay slow, rehearsals are held again every 10 s.

**Test.** `TestRehearsalsThatAPassingStallSpoiltAreSoonHeldAgain` in `internal/ledger/voting`, which fails without the fix.

**Cost.** Three times the rehearsals, and their warnings, while no voter would do better. The lead still moves at most once in ten minutes.
