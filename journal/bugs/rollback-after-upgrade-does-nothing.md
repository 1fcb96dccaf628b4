# rollback-after-upgrade-does-nothing: `rollback` succeeded and changed nothing, if an earlier build's last deploy was a repeat

**Found by** an independent check. It is what was left of [deploy-repeated](deploy-repeated.md).

**Showed.** Under `903b918` A, B and B were deployed. After an upgrade, `rollback` exited with 0, and the site was still B.

**Cause.** That build kept only the release before, and not the last that was different.

**Fix.** A rollback to the same files and rules is refused, and says to deploy the folder. It can't go back to A, of which that build kept no list.

**Test.** `TestThereIsNoGoingBackToAReleaseThatAnEarlierBuildOnlyRepeated` in `internal/ledger/catalog`, which fails without the fix.

**Cost.** A rollback reads both releases' records once more.

**Attack.** An independent check reran the case, and saw the test fail with the fix undone. After an upgrade, rollbacks between releases that differed still worked, and one after yet another repeat was still refused.
It gave real boxes of this build and of the one before the same 560 random deploys, publishes, deletions and rollbacks, and no outcome differed.
