# interrupted-deploy-holds-room-unseen: the files of a deploy that was cut short can't be freed for a day

**Found by** the list of known issues.

**Showed.** They count toward the quota and the disks, and no listing has them.

**Cause.** A staged file is released by its number, which only its client knew.

**Open.** A deploy whose last step is refused for good now releases its files, as one whose upload is refused did. One that is killed, or ends in a 503, leaves them for the next run to use.
A listing of unclaimed files was built, and `rm --version` then freed them. It was not kept, since it adds to the interface.

**Test.** `TestTheFileOfAnInterruptedDeployIsListedSoThatItCanBeReleased` is expected to fail. `TestADeployWhoseReleaseIsRefusedGivesBackItsFilesRoom` passes.

**Cost.** A deploy that was refused uploads its files again.
