# drain-drops-what-a-rule-released: a drain left `released/` behind

**Found by** an independent tester of the operator's tools.

**Showed.** After two drains, 8 of 30 released versions were on no box.

**Cause.** Nothing copied a held file.

**Fix.** A drain has two other sites fetch each, with its note and its date. It is refused if none can, or one that might does not answer.

**Test.** `TestADrainedTrustedHolderHandsOnWhatARuleReleased`, in `internal/custody/keep`.

**Cost.** Two kinds of message. A trusted box that holds files can be drained only once the other trusted boxes have been upgraded.
