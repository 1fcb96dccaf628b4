# overlapping-uploads-take-the-ledgers-room: on a small file system, two uploads were given the same room

**Found by** an independent tester of the five promises.

**Showed.** Three boxes had file systems of 100 MB, smaller than `--disk-mb`. Two slow uploads of 49 MB overlapped, both got 201, and 0.3 MB was left.
The voters then ran out of room, and no version could be released to make any.

**Cause.** Each second the budget is fitted to what it has reserved, plus what the file system has free. Bytes that were reserved and not yet written were in both.

**Fix.** A staged copy, and a part of an S3 upload, tell the budget what they have yet to write, and that is taken off the free room.

**Test.** `TestRoomThatAnUploadHasYetToFillIsNotGivenToAnother` in `internal/custody/store`, and `TestRoomThatAPartHasYetToFillIsNotGivenToAnother` in
`internal/frontend/s3/parts`, which fail without the fix. The tester's script passes.

**Cost.** None.

**Attack.** An independent tester read the change, saw the store's test fail without it, and found no fault in it. But deletions take the same room: on three real boxes whose file systems were full,
5,000 deletions of long names, or 54,000 of short ones, stopped every voter, and no version could then be released.
