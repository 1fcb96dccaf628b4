# lost-and-found-puts-a-deploy-before-the-put-that-it-replaced: a staged file is ordered by its upload, and not by its release

**Found by** an independent check of the fixes.

**Showed.** A name was put while a deploy of it was uploading, and a restore gave both up. The deploy's file, which was served last, was at 17 and the put at 109.

**Cause.** A file's intent is signed when it is staged. Its release comes later, and tells no holder.

**Open.** [The fix for puts](lost-and-found-puts-a-names-versions-out-of-order.md) covers staged files only up to their staging. The release would have to give the holders
of each such file a later ticket too. That was not built.

**Test.** `TestADeploysFileComesAfterAPutThatWasMadeWhileItWaitedForItsRelease` is expected to fail. It stops short of the release, so a fix must add that step.

**Cost.** None.
