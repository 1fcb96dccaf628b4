# put-refuses-a-file-that-is-replaced-by-rename: `put` refused whole, unchanged bytes

**Found by** an independent check of the fixes.

**Showed.** Another file was renamed over the one that it was reading.

**Cause.** [Going by the inode's time of change](deploy-joins-two-builds-that-have-one-date.md) counted the loss of its name.

**Fix.** That is no longer counted.

**Test.** `TestAnOpenFileThatIsReplacedByARenameHasNotChanged` in `internal/cli`.

**Cost.** None.
