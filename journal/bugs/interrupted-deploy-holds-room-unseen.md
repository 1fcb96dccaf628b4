# interrupted-deploy-holds-room-unseen: the files of a deploy that was cut short can't be freed for a day

**Found by** the list of known issues.

**Showed.** They count toward the quota and the disks, and no listing has them.

**Cause.** A staged file is released by its number, which only its client knew.

**Fix.** A deploy's files join [a staging](../large-releases.md), which `tidewater uploads` lists and gives up. A file that another client stages with no `?upload=` is still known only to that client.

**Test.** `TestAnInterruptedDeployIsListedAndLeavesNothingOnceItIsGivenUp`.

**Cost.** One more entry for each deploy.
