# deploy-misses-a-copy-in-progress: deploy released part of a folder whose copier kept old dates

**Found by** an independent check of [an earlier fix](deploy-publishes-part-of-a-growing-file.md).

**Showed.** With a file coming every 20 ms by `cp -p`, `deploy` exited 0 and released 11 or 12 of 60 files, in 8 runs of 8. With one removed every 20 ms, it exited 0 in 7 of 8.

**Cause.** The wait between its two listings went by the files' dates, so there was none if they were old.

**Fix.** It always waits 100 ms after the first listing. A copier that pauses for longer than the whole deploy still looks finished.

**Test.** `TestAFolderThatIsBeingChangedIsNotOfferedThoughItsDatesAreOld` in `internal/cli` fails without the fix.

**Cost.** A deploy takes up to 100 ms longer.

**Attack.** An independent check saw the test fail without the fix, in its case of a file that comes. On real boxes, a folder that `cp -p` was filling and one that was being emptied were each refused 8 times of 8. A build from before the fix released part of them 7 and 6 times of 8.
