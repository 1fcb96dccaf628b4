# s3-last-part-of-another-size: a download over S3 ended where the version before had, and nothing failed

**Found by** the outside check.

**Showed.** A tool sent a `HEAD`, a longer version was published, and the box restarted. Another client at that address then asked for the size. The tool got 206 for both
its parts, and so had the start of the new version, cut off at the old one's length. A change of box does the same.

**Cause.** Only a box's memory of the download could refuse a part, and after a restart any `HEAD` was taken for the tool's own. But this range says by itself which size it was cut for.

**Fix.** A range that begins on a later whole mebibyte, and names an end that is on none and is not the object's, is a last part cut for another size. If the name has had a version
of that size within a day, any box refuses it with 412. For a minute after a restart it is refused whether that version is kept or not.

What is left is in [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestALastPartThatWasCutForAnotherVersionIsRefusedByAnyBox` in `internal/frontend/s3` and `TestSoItIsThoughAnotherClientHasAskedForTheSizeSince` in `splice` there, which fail without the fix.
On real boxes, a restart and a change of box each gave a wrong file, and now the last part is refused.

**Cost.** A new reader that asks for just such a range, with no condition, is refused too. Ranges of that shape look through up to 256 of the name's records.

**Attack.** An independent check saw both tests fail without the fix. On real boxes, a file that had grown by blocks of 64 KiB had one block refused to boto3 and rclone, even straight after
a `HEAD` of the newest version. The build before served it (`s3-finished-download-holds-back-the-next`).
