# refused-deploy-fails-another-that-shares-its-files: a deploy fails if another is refused beside it

**Found by** an independent check of [a fix](interrupted-deploy-holds-room-unseen.md), which made it likelier.

**Showed.** At the fourth try and at the eighth, a sound deploy exited 1, and said to deploy again. Nothing that was served changed.

**Cause.** It used a file that the other had staged, and which that one released as it gave up.

**Open.** No fix has been tried. Undoing the release would hold a refused deploy's room for a day, which is worse.

**Test.** None yet.

**Cost.** None.
