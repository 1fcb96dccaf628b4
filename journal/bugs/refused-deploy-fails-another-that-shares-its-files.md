# refused-deploy-fails-another-that-shares-its-files: a deploy fails if another is refused beside it

**Found by** an independent check of [a fix](interrupted-deploy-holds-room-unseen.md), which made it likelier.

**Showed.** At the fourth try and at the eighth, a sound deploy exited 1, and said to deploy again. Nothing that was served changed.

**Cause.** It used a file that the other had staged, and which that one released as it gave up.

**Fix.** It offers its release again, and uploads what is then missing.

**Test.** `TestADeployUploadsAFileThatAnotherHasJustReleased` in `internal/cli`.

**Cost.** None.
