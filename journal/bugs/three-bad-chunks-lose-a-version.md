# three-bad-chunks-lose-a-version: a version was lost though each of its chunks was intact on two disks

**Found by** an independent review of custody.

**Showed.** Each of three copies had one wrong byte, in a different chunk, and the boxes restarted. The version could not be read again.

**Cause.** Chunk hashes were kept only in memory, and no copy hashed to its root, so nothing could tell a good chunk from a bad one.

**Fix.** Each copy's [sidecar](../delete-only-on-proof.md) has them. A holder with a corrupt copy, and no good one to fetch, asks the others for each chunk that it lacks.

**Test.** `TestAVersionWhoseCopiesEachHaveAnotherBadChunkIsMendedAfterARestart` in `internal/custody/repair`. The review's case passes on real processes.

**Cost.** 32 bytes for each 64 KB. Reads get 503 until one copy is mended, and that needs room for a second file on one holder.
