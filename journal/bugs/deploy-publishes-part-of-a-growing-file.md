# deploy-publishes-part-of-a-growing-file: `deploy` released the first part of a file that was still being written

**Found by** an independent check of the fix for [put's](put-publishes-part-of-a-growing-file.md).

**Showed.** A program added to a file every 20 ms. On real boxes, `deploy` released what there was so far and exited 0, in 20 runs of 20.

**Cause.** It looked at a file's length only as it hashed it, just after measuring it, and then uploaded that many bytes. The rule files had no check at all.

**Fix.** It uses `put`'s wait and `put`'s comparison, on the whole folder. It lets 100 ms pass from the last change to any file, and before each offer it lists the folder again.
If a file or a rule file has changed, come or gone, it gives back what it uploaded and fails. All 20 runs were then refused.
As with `put`, a writer that pauses for the whole of the command can't be told from one that has finished.

**Test.** `TestAFolderThatChangesDuringItsUploadIsNotReleased` and `TestAFolderWhoseWriterIsOnlyWaitingForACoreIsNotOffered` in `internal/cli` fail without the fix.

**Cost.** 100 ms for [every folder](deploy-misses-a-copy-in-progress.md), and one more listing of it for each offer.
A deploy whose own output goes to a file in the folder is refused, unless that is hidden. So is a rule file that is a link to nothing, which used to be passed over.

**Attack.** An independent check saw both tests fail without the fix. On real boxes, a growing file and a folder that `cp` was filling were each refused 8 times of 8.
A folder that `cp -p` was filling with files that the bucket already had was released in part, 16 times of 16, and one that was being emptied 7 times of 8. The wait went by the dates of files alone. The build before did the same.
Once the wait no longer went by dates, the check ran all four cases again on real boxes, and each was refused 8 times of 8.
