# s3-sync-misses-a-change-during-the-upload: `aws s3 sync` never sent a file that had changed during its last upload

**Found by** an independent tester of the clients.

**Showed.** With no fault, a file was replaced by one of the same size while it was being sent. Every later sync exited 0 and sent nothing, and readers kept the old bytes.

**Cause.** A version's date to S3 tools was that of its commit. A sync takes a file that is older than that date to have been sent. Amazon dates a multipart upload from its start.

**Fix.** A version that comes by S3 records when its upload began, and that is its date in listings and in `Last-Modified`. Conditions on dates still allow for the commit, so a client that looked in between gets no 304.

**Test.** `TestAVersionIsDatedFromTheStartOfItsUpload` and `TestAnUploadInPartsBeganBeforeItsFirstPart` in `internal/frontend/s3`, which fail without the fix. On real boxes the second sync now sends the file.

**Cost.** A record that came by S3 has one more field, of 10 bytes. A box of an earlier build drops it and gives the date of the commit, so it may refuse an `If-Unmodified-Since` with another box's date. For what it recorded then, that outlasts its upgrade.
As at Amazon, a version may now appear with a date that has passed, so a program that looks for what is new by its date must allow for its longest upload.

**Attack.** An independent check saw both tests fail without the fix, and the case pass on real boxes. It found that [a sync between buckets now misses a slow upload](s3-mirror-misses-a-slow-upload.md), in parts or whole, in two runs of two.
A box that had saved its catalogue under the earlier build, or taken that build's snapshot, kept the date of the commit after its upgrade, and went on giving 412 for the other boxes' date.
