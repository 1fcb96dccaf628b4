# s3-copy-in-parts: a copy in parts published halves of two versions, or undid a write

**Found by** an independent check of the fix for [s3-copy-stale-source](s3-copy-stale-source.md).

**Showed.** In a test, a source was overwritten between two `UploadPartCopy`s, and the copy had half of each. A copy in parts
onto its own name put the old bytes back over a write that had been acknowledged since.

**Cause.** Each part was of the version that was newest then, and nothing remembered which. Only a copy in one piece was
conditional.

**Fix.** A part that was copied from a name's newest version remembers that version. A completion refuses parts of two
versions of one name, and is conditional on the version if the name is its own. For a write between a tool's `HEAD` and its first
part, see [s3-copy-truncated-after-cut](s3-copy-truncated-after-cut.md).

**Test.** `TestACopyInPartsSplicesNoVersionsAndUndoesNoWrite` in `internal/frontend/s3`, which fails without the fix.

**Cost.** Such a completion gets `InvalidPart` or `PreconditionFailed`, and the copy must be begun again. To join two
versions of one name on purpose, name their `versionId`s.

**Attack.** An independent tester read the check of a part's source, and moved a folder on real boxes while one source was
replaced. No copy joined two versions, but one was [cut short](s3-copy-truncated-after-cut.md).
