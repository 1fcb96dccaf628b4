# a-skip-hid-a-cut-off-site: a fault test was skipped on lossy links, where it could be set up and sometimes failed

**Found by** an [independent check](../audits/changed-tests-doors.md) of the tests that had changed.

**Showed.** With its skip taken out, `TestASiteCutOffWithPartOfANewVersionGoesOnServingTheOld` failed two runs of five under stock TCP with 0.5% loss.

**Cause.** The test was wrong for those links. In one run 40 MB could not be read within its client's 10 s. In the other, a box that had yet to notice
the cut began the new version and broke it off, which [the guarantees](../../docs/GUARANTEES.md) allow.

**Fix.** The skip is gone. Under stock TCP with loss, and only there, the new version has 10 MB, and a box's first answer after the cut may be that version
broken off, if it is asked within 10 s and is not marked stale. The judge still checks its bytes. Every other answer must be the old version, whole and
marked stale. The test still checks that the site has only a part. On other links it is unchanged.

**Test.** That scenario. It passed six runs of six with 0.5% loss and 5 ms of jitter. None of them had an answer broken off.

**Cost.** None.

**Attack.** An independent check read the change, and agrees with [an earlier one](../audits/changed-tests-doors.md): the size and the demands are the same wherever the test ran before. It did not run it.
