# go-client-short-write-waits-for-long-ones: slow uploads held up every other write of a Go Client

**Found by** an independent reading of the client's fix for [publish-flood](publish-flood.md), which caused it.

**Showed.** Behind 600 slow uploads of 4 MiB in one `Client`, a write of five bytes had not been sent after 10 s.

**Cause.** A box lets a token's short writes pass its long ones, so that a playlist doesn't wait for an import. The client had one line for both.

**Fix.** Writes of 512 KiB or more have a line of their own, with 128 places.

**Test.** `TestAShortWritePassesLongOnesThatAreStuck` in `client` fails without the fix. On real boxes that write now takes 8 ms.

**Cost.** A `Client` may have 640 connections for writes, where it had 512.

**Attack.** An independent check saw the test fail without the fix, and repeated the case on real boxes. One `Client` then saved all of 3,750 writes that were begun at once: small ones, ones on either side of 512 KiB, and ones of over 1 MiB. It found nothing.
