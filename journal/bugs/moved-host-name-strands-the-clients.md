# moved-host-name-strands-the-clients: when a host name moves to a bucket whose file is older, the clients are refused that path

**Found by** an independent check of the fix for [moved-rewrite-strands-the-clients](moved-rewrite-strands-the-clients.md), whose sibling it is.

**Showed.** A host name went from a bucket whose file was version 15 to one whose file was 14. A plain read got 14. The Go watch reported 503s, and the JavaScript one stayed on 15. In a test, a new index document that is older does the same to a folder's path.

**Cause.** The clients keep one number for a path, and only a stand-in is ranked by when it became the path's answer.

**Fix.** The clients [send back their last `ETag`](../site-paths.md#clients), which has the position from which the path has led to its answer.

**Test.** `TestAClientFollowsAHostNameToAnOlderBucket` and `TestAClientFollowsAFolderToAnOlderIndex` in `internal/frontend/web`.
