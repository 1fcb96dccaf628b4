# revoke-overlooks-last-copies: `revoke` missed a last copy that had no name, or whose two fellows had both rotted

**Found by** an independent tester, by reading.

**Showed.** In simulated time. A stand-in was made with no leader, and the named holders then died. Or both of a version's other copies had a flipped bit that nobody had read.
Either way the box was found to have no last copy, so `revoke` would have gone ahead without `--force`.

**Cause.** It looked only at the versions that the ledger names the box for. And it had a copy read again only if that would be left alone.

**Fix.** It looks at the copies that the box has announced too. Where two or more would be left, their holders read them for up to 5 s, and are then asked again about any that none vouched for.

**Open.** Two copies that there was no time to read still count. It was tried to count only those that were read. With slow disks, all four versions of a healthy box were then taken for last copies.
So any large box would need `--force`, which checks nothing. To wait would be to read all that the box holds before any revocation, which may take hours. The scrub bounds how long rot goes unseen.

**Test.** `TestACopyThatTheLedgerHasYetToNameCanBeALastOne` and `TestACopyIsALastOneIfBothOthersHaveRottedUnseen` in `internal/custody/repair`, which fail without the fix.
`TestACopyIsALastOneIfBothOthersHaveRottedAndThereIsNoTimeToReadThem` is expected to fail.

**Cost.** A revocation looks each record up once more, and may take 6 s longer, and one more question to the holders. `--force` asks nobody, as before.

**Attack.** An independent check spoiled both other copies of a version on real boxes, and revoked the third holder at once, ten times: by flipping bits with the file's time kept, or with one file removed or its box paused.
With that holder dead, the revocation was refused. Otherwise the reading set off a mending, the revocation went ahead, and the version stayed readable; in the five runs that looked, another floor copy was intact by then.
A healthy box was revoked in 0.1 s, and in 2 s with a fellow holder paused. The unnamed copy was not tried on real boxes. Both tests fail without their halves of the fix.
