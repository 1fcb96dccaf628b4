# credit-stalls-drain: a link that broke during a drain could stop it for as long as the link was down

**Found by** an independent check of the fix for [thief-fills-every-floor](thief-fills-every-floor.md).

**Showed.** In simulated time. A box was being drained to the only box with room, and that one lost its link to a third holder. Ten minutes later 26
of 30 copies had not moved.

**Cause.** It came with [the limit on credit](thief-fills-every-floor.md). A copy was a debt until its version had settled, which a version never does
at a box that can't hear one of its holders. So the credit stayed spent.

**Fix.** A debt also ends when the copy proves to be needed: its box is named, and hears fewer than three others that are. The asker counts while it
is named, whether it answers or not.

**Test.** `TestADrainFinishesThoughALinkBreaksWhileItsCreditIsSpent` in `internal/custody/repair`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester read the change, and saw its test fail without it. Two drains of real boxes beside broken links finished, in 10 s and 23 s, but no box's credit was spent in either.
