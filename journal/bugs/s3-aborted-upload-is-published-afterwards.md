# s3-aborted-upload-is-published-afterwards: an upload was published after its abort had succeeded

**Found by** an independent tester of the clients.

**Showed.** A completion got 503 while the voters paused. The abort got 204, and the upload then replaced the key's version.

**Cause.** The abort dropped the parts without settling the completion that was in doubt.

**Fix.** It settles that first, as another completion would.

**Test.** `TestAnAbortSucceedsOnlyIfItsUploadWillNeverBePublished` in `internal/frontend/s3`.

**Cost.** Such an abort gets 503 while there is no leader.
