# s3-neighbours-range-ends-the-guard: another reader's range let a download be spliced

**Found by** the outside check, seed 70411.

**Showed.** A tool had the first part of a file. Another reader at its address asked for just the rest. After a publish, the tool was given its last part from the new version.

**Cause.** The parts of all who share an address and a key went into one sum. Those two made a whole file, so the download was forgotten.

**Fix.** Parts make a whole file only if one program asked for them, going by the first word of `User-Agent`.

The outside check then had it with one program, whose other copy had asked for the last part nine seconds *before* the tool's `HEAD`. A tool has nothing from before its own `HEAD`.
So a download is now finished only when the parts that began since the latest `HEAD` cover the file too.

**Open.** If the other reader is the same program, and comes after the `HEAD` or the tool sends none, no fix is possible. The box is then sent just what it is by one tool that finishes, and a reader that comes after the publish and is owed the new version.
That is the ninth way of [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestAnotherProgramsRangeDoesNotFinishADownload` in `internal/frontend/s3/splice`, which fails without the fix, and the one after it. On real boxes the last part is now refused, if the other reader is curl.
`TestPartsThatWereSentBeforeAToolsHeadDoNotFinishItsDownload` and `TestNorDoesOneThatWasStillOnItsWay` fail without the second fix. On real boxes those requests gave a wrong file, and now the last is refused.
`TestKnownIssueADownloadThatLooksLikeANewReadIsNotSpliced` there is expected to fail.

**Cost.** A download that one program begins and another finishes holds back later parts of a new version, as one that is left unfinished does. So does [one during which a neighbour sent a `HEAD`](s3-finished-download-holds-back-the-next.md) and fetched nothing.

**Attack.** Its test fails with the fix undone. An independent check read the change, and ran the case with another program as the neighbour, three times on real boxes. No file was
spliced.

**Since then.** Mended by deleting the guard: see [S3 reads](../s3-reads.md). `TestAReadThatCannotBeSplicedIsNeverRefusedAfterAnOverwrite`.
