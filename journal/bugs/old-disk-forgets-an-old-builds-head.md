# old-disk-forgets-an-old-builds-head: a sole voter's old disk led, though boxes of an older build had shown it a later head

**Found by** an independent check of the fix for [recovered-sole-voter-waits-for-an-upgrade](recovered-sole-voter-waits-for-an-upgrade.md), which caused it.

**Showed.** A recovered sole voter was put back from an image, among boxes on `903b918`. Once a box that was behind answered, it led, denied acknowledged names, and gave out a lower number.

**Cause.** A head that had been polled held the voter back for that one round of questions.

**Fix.** The court keeps it, as it does any head that it is shown. So `waiting_for` also names the box.

**Test.** `TestNorOnceThoseHaveGoneAndOneThatIsBehindAnswers` in `internal/ledger` fails without the fix. `TestACopyOfARecoveredDiskDoesNotLeadOldBuildsThatAreFurtherOn` now wants the voter to wait at each of ten looks, and to name the later entries at one of them.
With one look it failed once in 40 runs. For a while it took any reason, which an independent check found weaker. Both scripts of the case pass.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix, and the first script of the case pass on real boxes. The changed test is as strict as it was.
It found an old sibling: older builds are polled only if no far box has answered. When one that was behind had been upgraded, and started with the voter, the old disk led, though two boxes on `903b918` were ahead and in reach (`old-disk-never-polls-old-builds`).
Another check judged the test with ten looks. It is stricter than its first form, which looked once, and whose reason for waiting is no longer the product's.
It failed three runs of three with polling taken out, with a polled head forgotten after its round, and with that head not weighed. The first form catches only the last of those.
The form with one look for the later entries catches all three. Beside that one it is stricter about waiting, and looser only in letting nine looks give another reason.
Both passed 170 runs of 170, so the failure with one look was not seen again.

**Since.** No box polls those builds. `TestAnOnlyVoterThatWasShownALaterHeadWaitsThoughOnlyABoxThatIsBehindAnswersNow` checks the same of any other.
