# sick-disk-leaves-files-behind: two kinds of file took room until a restart, or for good

**Found by** the simulation with sick disks.

**Showed.** `kept/incoming-*` stayed after a read-only spell, and a released floor file whose size could not be read stayed in `floor/`.

**Cause.** The first removal was not tried again. The second file's new name needed its size.

**Fix.** It is tried again, and the size comes from the record.

**Test.** `TestAnIncomingCopyThatTheDiskWouldNotRemoveGoesOnceItWill`. `soak -disks` failed 3 seeds of 60, and now none of 70.

**Cost.** None.
