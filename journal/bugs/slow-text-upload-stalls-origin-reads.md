# slow-text-upload-stalls-origin-reads: one slow upload of large text held up the readers of another bucket's origin

**Found by** an independent check of the fix for [import-loses-variants](import-loses-variants.md), which caused it.

**Showed.** Beside an upload that had passed 33 MB and went on at 100 KB/s, each read of an origin's script of 2 MB with no length took 32 s.
With 16 of those waiting, the bucket's other new keys got 503.

**Cause.** Once half of the memory for compressing was gone, one body at a time went on, and the slow upload kept that turn until it ended.
A fetch waited for memory as long as a publish does, with its readers behind it and one of its bucket's 16 turns at the origin.

**Fix.** A body that has over half of the memory by itself gives up that turn, and fetches share what it leaves by the same rule.
(At first other uploads did too, which caused [two-text-uploads-wait-for-each-other](two-text-uploads-wait-for-each-other.md).) And whoever
has the memory, a fetch waits for it 2 s, or 5 s in a line that moves, and then goes without variants. On real boxes the same 16 reads took
0.8 to 1.4 s, all with gzip, and no key was refused.

**Test.** `TestAFetchDoesNotWaitForAPublishersPace` in `internal/api/compress`. Both of its scenarios fail without the fix.

**Cost.** Fetched text of over 1 MiB goes without variants sooner when memory is short. So may an upload of over 33 MB that takes its memory as it
comes, since fetches may now take what it has left.

**Attack.** An independent tester saw the case pass and the test fail without the fix, and found a bug that the fix caused. Two uploads of 40 MB of text at once, with no length, each took part of the memory and waited 30 s for the other,
and one went without variants, in 2 runs of 2. Without the fix they took 8 and 10 s, and both had them.
