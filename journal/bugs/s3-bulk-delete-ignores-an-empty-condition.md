# s3-bulk-delete-ignores-an-empty-condition: an empty ETag deleted the live object

**Found by** an independent tester of the clients.

**Showed.** `DeleteObjects` with an empty `ETag` or `VersionId` got 200, and deleted the name.

**Cause.** Empty and absent were read alike.

**Fix.** An empty or repeated element gets 400, and nothing is deleted. So does an empty `versionId` in a copy's source.

**Test.** `TestAnEmptyConditionInABodyOrACopySourceIsRefused` in `internal/frontend/s3`.

**Cost.** None.
