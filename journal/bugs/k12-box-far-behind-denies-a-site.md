# k12-box-far-behind-denies-a-site: a box that was far behind gave 404 in place of a fallback

**Found by** an independent check of the promises.

**Showed.** For 20 s after a heal, at a page that had been deleted meanwhile.

**Cause.** The path was resolved again for a lent publish, but not for a lent deletion.

**Fix.** It is resolved by whatever the box has been lent.

**Test.** `TestAPathWhoseFilesDeletionWasLentLeadsWhereItWouldAtABoxThatHasCaughtUp` in `internal/frontend/web`.

**Cost.** None.
