# import-loses-variants: an honest import of text was published without its compressed variants

**Found by** an independent check of the fix for [two-slow-uploads-block-text](two-slow-uploads-block-text.md).

**Showed.** Of 32 scripts of 4 MB that were sent at once with no length, 8 were never served compressed.

**Cause.** Each took memory as it came, so all had a part and none the whole, and after 2 s they gave up. Those with a length
gave up after 30 s, though the line was moving.

**Fix.** Such uploads stop when half of the memory is gone, and one at a time goes on. An upload gives up after 30 s only if
no memory has come back for as long, and otherwise after 2 minutes. It waits its turn for a core, which no client can hold. A
fetch may now wait here for longer than its origin is allowed to be silent, so only the time spent waiting for the origin
counts against that.

**Test.** `TestAnImportOfMoreTextThanFitsInMemoryLosesNoVariants` in `internal/api/compress` and
`TestOnlyTheWaitForAnOriginCountsAsItsSlowness` in `internal/read/origin`, which fail without the fix.

**Cost.** A publish of over 1 MiB of text may wait longer. Beside uploads that stall with half of the memory, one with no
length waits 30 s and has no variants.

**Attack.** An independent tester sent 48 texts of 4 MB at once to a real box, two thirds with no length, and all had their gzip variant. But the fix caused a
new bug: while a slow upload that has passed 33 MB is the one that goes on, a read of an origin's text of 2 MB with no length takes 32 s, and 16 of those get
the bucket's other new keys refused.
