# voters-with-no-majority-answer-differently: in mid-upgrade, an upgraded voter acknowledged what the others refused

**Found by** a review of the fix for [differing catalogues](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** In simulation, a publish past a quota was acknowledged at one upgraded voter of three. Five real voters that had come from format 1 by way of 0.2.0 counted one bucket in five ways, and went on so as each was upgraded.

**Cause.** If no catalogue was a majority's, each box went on with its own until the upgrade was over.

**Fix.** Once all the voters have given checkpoints of one position, it takes the commonest, or the first voter's. Until then it acknowledges and deletes nothing.
In the same real upgrade, each voter then had the first one's count as soon as it published, which was within a second of its being ready.

**Test.** `TestVotersOfWhichNoMajorityAgreeGiveOneAnswerBeforeTheUpgradeIsOver` in `internal/ledger`, and `TestUpgradedVotersOfWhichNoTwoAgreedDropNoPublishWhileOthersRunTheOldBuild` in `lab/e2e/upgrade`.

**Cost.** In such a network, a box that starts while a voter is silent refuses writes until that one answers or is replaced, or a majority agree.
