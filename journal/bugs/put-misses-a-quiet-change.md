# put-misses-a-quiet-change: `put` missed a change that altered neither its file's size nor its time

**Found by** a developer, as what the fix for [put-trusts-a-files-size](put-trusts-a-files-size.md) had left. It was then shown in a test.

**Showed.** A file was overwritten when half had been read, and given its old time. The body was half of each content, with no error.

**Cause.** Only the size and the time were compared.

**Fix.** `put` first reads the file through, and keeps a checksum of each 32 KiB. It sends only blocks that match. Each byte
is then the same before and after the moment between the two readings, so what is sent is the file as it was at that moment.
The exception is a writer that changes bytes and changes them back in step with both readings, and leaves the time alone.
No reader can tell that from a file which has those bytes; only a lock that the writer heeds, or a snapshot, would help.

**Test.** `TestAChangeThatAltersNeitherSizeNorTimeIsNoticed` in `internal/cli`, which fails without the fix.

**Cost.** The file is read twice.

**Attack.** An independent tester put files of six sizes, most at a block's edge, and rewrote a 20 MB file through a memory mapping at eight moments. Each `put`
published one whole content, or failed and published nothing. The test fails without the fix.
