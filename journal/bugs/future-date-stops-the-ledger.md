# future-date-stops-the-ledger: voters that had heard a date in the future refused those that had not

**Found by** the independent reviews of `903b918`.

The cause, the fix and the test are those of [trusted-pair-stays-expired](trusted-pair-stays-expired.md).

**Attack.** An independent tester reran the case, which passes, and tried nothing else.
