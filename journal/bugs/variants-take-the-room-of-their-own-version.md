# variants-take-the-room-of-their-own-version: a file that fitted got 507

**Found by** an independent tester.

**Showed.** 10 MB of JSON was refused by disks with 15 MB free.

**Cause.** Its compressed variants were saved first, and it was not tried without them.

**Fix.** It is, once they have been released.

**Test.** `TestAVersionWhoseVariantsTookItsRoomGoesWithoutThem` in `internal/api/compress`.

**Cost.** Such a file that does not fit gets its 507 two seconds later.
