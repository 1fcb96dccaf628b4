# revoke-takes-released-versions-for-last-copies: `revoke` refused a dead box for last copies of versions that had just been released

**Found by** an independent tester of the operator's tools.

**Showed.** A dead box had held 20,100 versions, and a full origin bucket released a few each second. `revoke` was refused for "the last copy of 4 versions", and pointed to `--force`. Every file had two other copies.

**Cause.** It listed the box's versions once, and then asked about them for seconds. The live holders rightly lacked any that had been released meanwhile.

**Fix.** After the asking, a version that has left the catalogue is not counted.

**Test.** `TestAVersionThatIsErasedWhileItsHoldersAreAskedHasNoLastCopy` in `internal/custody/repair`, which fails without the fix. On real boxes the case is no longer refused.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. In one run on real boxes, with another bucket's versions expiring, it paused a box and deleted or spoilt the other copies
of 6 of its versions. `revoke` was refused for exactly 6, and all were served once the box went on. It did not run the case of 20,100 versions again. It found nothing.
