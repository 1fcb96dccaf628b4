# restored-container-serves-a-deleted-file: copied volumes passed for moved ones in a new container

**Found by** an independent tester of the ledger.

**Showed.** The box served a name for which it had given 404.

**Cause.** Within one boot the note in memory was relied on, without a look at whether it was there. A container has its host's boot, and its own `/dev/shm`.

**Fix.** A copy is in doubt until it has reached its note, or with none until a leader confirms it. The boot no longer comes into it.

**Attack.** The first version took the note's being there for enough. A restored box refused by it, rewrote its progress as its own, and served the file after a reboot (`restored-box-serves-a-deleted-file-after-a-later-reboot`). `TestACopyThatIsShortOfItsNoteStaysInDoubtOnceARebootHasEndedThat` has that.

**Test.** `TestFilesThatArePutBackInANewContainerAreInDoubtThoughTheHostHasNotRebooted`.
The harness's reboot kept `/dev/shm`, as no real one does, so the box now went by a note that should have gone. `TestABoxWhoseFilesArePutBackServesNoDeletedNameAfterARebootInACut` failed 7 times of 24.
That reboot now ends the notes, and the test, unchanged, passed 24 times of 24.

**Cost.** Credentials that are copied to another path are in doubt until a leader is reached, even with no reboot.
