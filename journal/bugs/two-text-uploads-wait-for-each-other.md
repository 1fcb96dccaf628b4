# two-text-uploads-wait-for-each-other: two large uploads of text stalled for 30 s, and one lost its variants

**Found by** an independent check of the fix for [slow-text-upload-stalls-origin-reads](slow-text-upload-stalls-origin-reads.md), which caused it.

**Showed.** With no fault, two uploads of 40 MB of text with no length went to one box at once. They took 34 and 36 s, and one was published without gzip.

**Cause.** The one that had over half of the memory for compressing gave up its turn. The other then took all that was free, and neither could finish.

**Fix.** Only fetches share what the large one leaves, since a fetch that runs short gives up within 5 s. Other uploads wait for it, as they did before. On
real boxes the same two took 6.4 and 8.8 s, both with gzip. With a length, at 1.5 MB/s, they took 29 and 31 s, both with gzip.
[An older way](two-slow-texts-each-keep-a-part.md) for two uploads to wait for each other is still open.

**Test.** `TestTwoLargeUploadsDoNotWaitForEachOther` in `internal/api/compress`, which fails without the fix.

**Cost.** Beside a slow upload that has passed 33 MB, a publish of over 1 MiB of text with no length again waits, and may go without variants, as in
[import-loses-variants](import-loses-variants.md).

**Attack.** An independent tester sent real boxes two and three texts of 40 MB at once, and two of 50 MB, and all got gzip; the test fails without the fix.
**Two of 60 MB with no length still wait for each other:** they took about 36 s, and one had no gzip, in two runs of two. The code from before the fix that caused this bug does the same.
