# slow-uploads-hold-up-short-ones: a publish of 100 bytes waited 74 s behind its token's slow uploads

**Found by** an independent check of the fix for [publish-flood](publish-flood.md).

**Showed.** With 34 uploads of 1 MB on honest slow links, the same token's publish of 100 bytes to another bucket waited
until they ended. After 2 minutes it would have got 503.

**Cause.** The gate of [publish-flood](publish-flood.md) gave a token one share of memory and one line, and 32 large uploads
fill that.

**Fix.** A token's uploads of under 512 KiB have a share and a line of their own, out of the same memory.

**Test.** `TestATokensShortUploadsDoNotWaitForItsLongOnes` in `internal/httpd/intake`, which fails without the fix.

**Cost.** One token with both kinds may hold fifteen sixteenths of that memory. A 33rd upload that is large, or has no
length, still waits.

**Attack.** An independent tester held 40 long uploads open at a real box, and the same token's publishes of 100 bytes and 500 KB took under 0.3 s. With 300
short ones open as well, another token's of up to 5 MB took 0.5 s at most.
