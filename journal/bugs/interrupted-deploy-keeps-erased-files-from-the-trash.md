# interrupted-deploy-keeps-erased-files-from-the-trash: what an expiry erased never reached the trash

**Found by** an independent tester of large content.

**Showed.** 300 files were on no disk once a cancelled deploy had ended.

**Cause.** That deploy held the last reference, so its end erased them as a failed upload's.

**Fix.** From format 7, a rule that removes a file's last link takes the file from unfinished deploys.

**Test.** `TestWhatARuleErasesEndsByThatRuleThoughAnUnfinishedDeployHasIt`, and `lab/trashmodel`.

**Cost.** A deploy that is running may have to send such a file again.
