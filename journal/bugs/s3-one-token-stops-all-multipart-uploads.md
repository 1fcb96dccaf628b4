# s3-one-token-stops-all-multipart-uploads: one token took all of a box's uploads in parts

**Found by** an independent tester of the clients.

**Showed.** After one had begun 1,000, another's first got 503 for an hour.

**Cause.** The limits on uploads and parts were the whole box's.

**Fix.** A token may take one more only while it has fewer than are left. The box's limits are doubled, so that one token has as many as before.

**Test.** `TestATokensUnfinishedUploadsLeaveRoomForAnothers` in `internal/frontend/s3/parts`.

**Cost.** A few megabytes more at worst.
