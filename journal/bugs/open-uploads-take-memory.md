# open-uploads-take-memory: one presigned PUT, opened 900 times, took a box to 819 MB

**Found by** the independent reviews of `903b918`.

**Showed.** Each sent just under 1 MB and waited. Every read at the S3 port failed.

**Cause.** That of [publish-flood](publish-flood.md).

**Fix.** The same gate. A request is safe from eviction only from when it has a place in line until it is refused, and
places take three quarters of a port at most.

**Test.** `TestOneTokenLeavesRoomInThePortForRidersAndOtherTokens` in `internal/httpd/intake` and
`TestARefusedUploadLingersOnlyWhileThePortHasRoom` in `internal/httpd/reply`, which fail without the fix. The case prints
111 MB, and no read fails.

**Cost.** Whoever holds one of a key's presigned URLs can use up that key's share, and no other's.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
