# removed-floor-folder-is-never-made-again: a box whose `floor/` was removed under it took no copy until a restart

**Found by** an independent check.

**Showed.** After `rm -rf floor` on one of three running boxes, it had none of its 10 copies 90 s later, and every publish got 503.

**Cause.** The store made its folders again only if it found `staging/` missing.

**Fix.** Each folder is made again by the step that finds it missing.

**Test.** `TestTheFloorsFolderIsMadeAgainIfItAloneIsRemoved` in `internal/custody/store`, which fails without the fix.

**Cost.** None.

**Attack.** An independent check reran the case, and saw the test fail with the fix undone. On a real box it moved `floor/` away during publishes, and removed all three folders at once. The box had every copy again each time.
