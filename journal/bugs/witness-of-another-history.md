# witness-of-another-history: a stolen box that kept a signed head of another history can stop the ledger

**Found by** an independent check of the fix for [restored-voters-fork](restored-voters-fork.md).

**Showed.** An ordinary box showed sound voters a signed head that their log contradicts. They all stopped, so it could not be revoked.

**Cause.** The fix of [restored-voters-fork](restored-voters-fork.md) takes such a head as proof of a fork, which it is. But it can't
tell a fork that was given up from one that wasn't, nor from a second ledger, since a head's signature doesn't cover its origin.

**Open.** No thief can make such a head. Trusted boxes must have signed two histories in one epoch: voters that were all restored out
of reach, two recoveries to one epoch, or a first box that was started from its earliest credentials. And the log must still reach back
to it. Signing the origin would close only the last of these, and boxes of the release before could not check the entries. Letting the
voters run on for revocations alone would keep a fork committing wherever its leader can't reach the witness. Neither was built. The
fix stays, since version numbers that are given twice are worse than a stop which one forced recovery ends for good.

**Test.** `TestAThiefThatKeptAHeadOfAnotherHistoryCannotStopTheLedger` in `internal/ledger` is expected to fail. It also shows that
a forced recovery ends the stop while the thief goes on.

**Cost.** None.
