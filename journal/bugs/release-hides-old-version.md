# release-hides-old-version: releasing a middle version stops an older one from being served in a cut

**Found by** the independent reviews of `903b918`.

**Showed.** A cut-off box held v61, and knew of v63, which it could not reach. Because v62 had been released, it answered 503.

**Cause.** A read falls back only along an unbroken chain of records, and a release takes its record away.

**Fix.** The older version could be served in that cut before the release, so refusing it protected nobody. The release now leaves a stub in the next record:
the version before, and the position at which that was replaced, against which a cookie is tested. A deletion leaves none, and releasing the newest version records one,
so nothing resurfaces. A table of stubs was the rival; in the record a stub needs no collection, and no second look-up. A box that is answering by loans still stops at a release.

**Test.** `TestAnOldVersionIsServedInACutThoughTheNextWasErased`, and `TestAVersionFallsBackOverWhateverWasErasedButNeverOverADeletion`.

**Cost.** A release from the middle takes a few dozen seeks. Rules leave no stubs: they release a page of versions in any order, and at first that made a backlog of 16,000 take 66 s, where it took 6.
