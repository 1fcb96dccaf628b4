# s3-start-after-is-refused: an S3 listing was refused for a U+FFFF in its own marker

**Found by** an independent tester of the fix for [s3-lists-another-key](s3-lists-another-key.md), which caused it.

**Showed.** A listing that skipped a folder, with `start-after` of `a/` and U+FFFF, got 400 though every key was ASCII.

**Cause.** A listing repeats the request's prefix and markers, and those were held to the rule for keys.

**Fix.** Only keys, folders and the next page's marker are.

**Test.** `TestAMarkerThatXMLCannotCarryStillSkipsAFolder` in `internal/frontend/s3`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester, who had found it, ran the case again, and all three listings were answered. A key with U+FFFF is still not listed as another.
