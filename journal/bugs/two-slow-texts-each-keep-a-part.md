# two-slow-texts-each-keep-a-part: two slow uploads of large text wait for each other, and one loses its variants

**Found by** a test that was written for [two-text-uploads-wait-for-each-other](two-text-uploads-wait-for-each-other.md). It also fails on the code from before
the fix that caused that bug.

**Showed.** Two uploads of 40 MiB declare their length, and are each sent over 27 s. What is sent while one waits comes at once when it is read again. One gives
up at 31 MB, so it would be published whole, but without variants. It has not been seen on real boxes.

**Cause.** By reading: an upload with a length takes its memory all at once, outside the rule that only one goes on when half is gone. After 10 s it keeps only
what has come. So each of two can be left with nearly half, and neither can finish.

**Fix.** An upload with a length takes more memory only while all that it still lacks is free. So the last to have taken any can always finish, and the other
follows it.

**Test.** `TestTwoSlowUploadsWithALengthDoNotEachKeepAPart` in `internal/api/compress`, which fails without the fix.

**Cost.** None. An upload that has waited 30 s for a slower one, with no memory given back, still goes without variants, as the reference says.
That may be what an independent tester saw on real boxes, with two uploads of 60 MB that had no length, which this doesn't change.

**Attack.** An independent tester sent a real box two texts of 40 MB at once, with their lengths, at 1.5 and at 3 MB/s. Both had their variants in
both runs, and the test fails without the fix.
