# s3-restart-and-longer-version-splices: a download in parts was spliced across a box's restart

**Found by** the outside check, once it no longer excused a publish during a download.

**Showed.** A publish came during a download over S3, and the box restarted. Every part got 206, and the file was of two versions or too short. That took a longer new version, an emptied disk, or another client's `HEAD`.

**Cause.** For a minute after a restart a box refuses the later parts of downloads that it knows nothing of. But it knew a part by its end, which was cut for the old size. It took a first part
for proof that the download had begun since. And it went by its disk's position to tell whether the name might have been served in another version.

**Fix.** A later part is any range that begins on a whole mebibyte. It is refused unless the reader has asked for the size since the restart. A box that has run before, on whatever disk, does so for any name that has another version.
The `HEAD` of another client with the same address and key still lets it through, unless [it was cut for another size](s3-last-part-of-another-size.md). That is [way 6](s3-download-spliced.md): the box is sent just what a new download sends.

**Test.** `TestAfterARestartAPartThatWasCutForAShorterVersionIsRefused` in `internal/frontend/s3/splice` fails without the fix. Of the case's four wrong files, only that one is left.

**Cost.** For a minute after a restart, more S3 ranges of overwritten names are refused: those that begin on a whole mebibyte, with no condition, from a reader that has not asked for the size.

**Attack.** An independent tester ran the case again, and only another client's `HEAD` still gave a wrong file. The test fails if a part is known by its end. By
reading, parts that begin on no whole mebibyte are still not refused after a restart.
