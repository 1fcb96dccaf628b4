# lossy-links-outlast-a-client: in a cut, a stolen box on a slow connection can hold another site's reads for 30 s

**Found by** the fault check, at `a6a62cec`, with `-seed 7 -packets stock -loss-pct 0.5 -jitter 5ms`, on a busy machine.

**Showed.** In `TestALongTheft`, a read at a site that was cut off with the thief's had no answer in its client's 10 s. SECURITY.md allows a thief nearly 10 s.
In `TestFiftyHoldersLetGoAtOnce`, 4 of 15,728 reads had begun a version of 1.5 MB, and had not ended in 10 s. No byte was wrong or lost.

**Cause.** There were two, traced in [runs with extra logging](../fault-check.md#the-whole-check-on-packet-links).

*The theft is the product's.* It came again on cores that were half idle. A read has 8 s, and up to 30 if the uplink seems choked. One box can give both signs of that, on an uplink that has room.
The thief sends wrong chunks, asked for or not (298 MB in one run), and with that loss they queue on its one connection to each box.
- Its answers wait behind them. Of 506 answers that took over 0.4 s, 479 were the thief's. All other sites' answers feed one estimate of the uplink's queue, which prompt ones don't lower. So every holder, beyond the cut too,
  was given up to 10 s to answer, and a read is given time for four such waits. A step that begins then keeps its long limit when the estimate falls.
- It is always part of the way through a message, and `Arriving` doesn't say whether that was asked for. A second box that is sending proves the queue, and the thief's honest site-mate was often seen to be.
  Whether that box was relaying for the thief was not traced.

*The fifty holders were starved,* as far as the record shows. In those 20 s the quickest tenth of the reads in the theft's network, on the same cores, took 8 to 15 ms, and later 0.5. The lab carries packets on those cores too.
With room, the test passed. On three shared cores the lab made packets up to 1.2 s late, and 37 reads failed, while the test noticed no stall of its own.

**Fix.** Simply to take either sign away gave 503s or old versions on honest links. Each now needs more than one box can give.
- While other boxes' answers cross the uplink promptly, the latest box's lateness is its own. Its own questions get the longer time, and other holders and the read don't.
- A box that has refused a chunk owes none, so what it sends is no proof of a queue.

A late box that is the only one to answer still lengthens a read. It looks just like the only honest holder behind a thin link, so a read must wait for both or for neither.

**Test.** `TestOneBoxThatAnswersLateHoldsAReadForUnderTenSeconds` and `TestBytesThatNobodyAskedForHoldAReadForUnderTenSeconds` in `internal/read/delivery`. Without the fix each read waits 30 s.

**Cost.** A look at the clock for each prompt answer from another site.
