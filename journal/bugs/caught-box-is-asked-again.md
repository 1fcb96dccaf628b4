# caught-box-is-asked-again: a box that had lied about its copies was given more

**Found by** [an independent check of keepers](keepers-hand-a-copy-back-to-a-thief.md).

**Showed.** It stood in for a dead holder whenever there was no leader, and in any case after an hour.

**Cause.** Catches were in the keepers' memory, for an hour.

**Fix.** A catch is a setting in the ledger until the box leaves. For an hour it gets no copy from a repair, and after that only if no other box can take it.
A keeper's own full queue no longer counts against a holder.

**Test.** `TestABoxThatWasCaughtLongAgoIsNoStandInWithALeaderOrWithout` and `TestEveryTrustedHolderDistrustsAThiefThatOneHasCaughtUntilItIsRevoked`.

**Cost.** `status` names the box until it is revoked or drained. In a rolling upgrade, the two builds don't share their catches.
