# upgrade-ends-though-a-box-has-gone-back: an upgrade ended while a box ran the old build

**Found by** an independent tester of the operator's tools.

**Showed.** That box was shut out, and said that it was ready.

**Cause.** The leader remembered for good that a box had been upgraded.

**Fix.** Every box must answer in one survey.

**Test.** `TestAnUpgradeWaitsForABoxThatWentBackAndIsCalledOffWithNothingLost`.

**Cost.** None.
