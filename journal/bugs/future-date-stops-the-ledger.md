# future-date-stops-the-ledger: voters that had heard a date in the future refused those that had not

The cause, the fix and the test are those of [trusted-pair-stays-expired](trusted-pair-stays-expired.md).
