# read-only-disks-stop-publishing: publishes were refused though three sound boxes had room

**Found by** an independent tester, by reading.

**Showed.** In a test with 13 of 16 disks read-only, publishes were refused. So they were with 37 of 40, and with 120 of 160.

**Cause.** A failing disk's refusal counted like a box that is late: it was paid for from the budget for stand-ins, and a publish gave up at 16. The publisher
remembered none of them, and preferred them as stand-ins, since a disk that takes nothing stays the emptiest.

**Fix.** A box says in its receipt that its disk is failing. That is as cheap as a refusal for room, and is allowed as often. The publisher asks such a box last for ten minutes, or until it takes an upload.

**Test.** `TestThreeSoundBoxesAmongManyReadOnlyDisksTakeEveryPublish` and `TestReadOnlyDisksAreNotPreferredForBeingEmpty` in `internal/custody/publish`.

**Cost.** A receipt has a new field, 4. An older publisher takes such a receipt for a full disk, and so may say 507 where a newer one says 503.
One publish still asks at most 96 such boxes. A disk that is mended may get no new versions from a publisher for ten minutes.

**Attack.** An independent tester made the folders of 20 of 23 real boxes unwritable, then those of another 20, then all, and then none. All 180 publishes that had
three sound boxes were saved on three, and the 6 that had none got 503.
