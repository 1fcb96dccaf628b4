# s3-range-is-refused-after-an-identical-upload: a range got 412 for bytes that never changed

**Found by** an independent check.

**Showed.** After the same file was put twice, tools that send no `If-Match` could not read its end.

**Cause.** The guard asked only whether there had been another version.

**Fix.** It compares the hashes of up to 256 versions. One that has been erased still counts as different.

**Test.** `TestABareLaterRangeIsServedWhileEveryVersionHasTheSameBytes`.

**Cost.** A look-up for each identical version.
