# origins-reader-is-refused-after-five-minutes: a large file's first reader was given up before its fetch

**Found by** an independent tester of the clients.

**Showed.** The reader of 270 MiB got 503 at 300 s, while the fetch went on and succeeded.

**Cause.** The asking box had a fixed limit beside the puller's, which goes by the file's length.

**Fix.** It waits for as long as the puller is alive, up to the puller's longest.

**Test.** `TestAReaderWaitsForAsLongAsItsPullerAllowsALargeFile`.

**Cost.** None.
