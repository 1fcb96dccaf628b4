# seated-old-disks-pass-as-good: two old disks counted as good once seated, and an acknowledged record was lost

**Found by** an independent check of the fix for [full-disk-voter-blocks-election](full-disk-voter-blocks-election.md), by reading.

**Showed.** In a test. Two voters of five came back on old disks, without a record that they had saved just before their power went. The only
other voter that had it never heard that it was committed. All five answered, so the two took their seats, to support no worse log than that
voter's. It then died, or could not be elected. The other four elected one of themselves, and committed another entry in the record's place.

**Cause.** A voter stopped saying that its disk was old as soon as it sat, though it had yet to catch up. Logs are compared again while there
is no leader. Those comparisons saw four good disks, and so did without the fifth voter's log.

**Fix.** A voter sits only once it has copied the best log, so its disk is then as good as any. Until then it says that its disk is old.

**Test.** `TestOldDisksSitOnlyWithTheBestLog` in `internal/ledger`.

**Attack,** on an earlier fix. An independent tester killed all five voters eight times, put one or two back on old ledgers, and killed the new leader soon after its first write. Writes
resumed within about 3 s, and none of 104 publishes was lost. The loss itself was not staged on real boxes, but the test fails without the fix.
