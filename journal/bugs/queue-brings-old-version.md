# queue-brings-old-version: a burst of reads on a slow uplink got old versions, with no fault

**Found by** an independent check of the fix for [held-by-a-claim](held-by-a-claim.md).

**Showed.** In a test, 16 reads began together on an idle uplink that needed 26 s for them all. Those at the back of the queue got the version
before, after 8.6 s. So did a read behind an uplink that a site-mate had filled. Nothing was cut, and nobody lied.

**Cause.** Bytes that had not come in 8 s were taken for a liar's claim. A read's time was fixed when its fetch began, before the queue had shown.

**Fix.** The fetcher notes how long the starts of reads have lately queued, and a read gains time with that while it runs, up to 30 s. A fetch that
is late counts against its holders only if no queue explains it, and only if the box suspects a cut or has at most one holder in touch.

The first form of this fix counted wrong bytes too, so a liar that kept sending them held a read for 28 s. Now only verified bytes count.

On real TCP, where the queue also loses packets, [it took more](burst-on-real-tcp-gets-old.md).

**Test.** `TestABurstThatQueuesPastAReadsTimeGetsTheNewestVersions` and `TestBytesThatAreLateFromTwoHoldersInTouchAreNoReasonToServeAnOldVersion` in
`internal/read/delivery`, which fail without the fix. `TestAReadIsRefusedOnTimeThoughABoxKeepsClaimingACopyAndSendingWrongBytes` failed with its first form.

**Cost.** Such a read waits, or is refused, where it got an older version. By reading: a thief that sends one version's right bytes slowly can pass for a queue,
and so have a read of what only it claims refused after 30 s, where that would have fallen back after 8.

**Attack.** An independent tester ran bursts on real boxes behind a link that the kernel capped, with no fault, and the bug still showed. Of 24 reads
at 0.5 Mbit/s, one run gave 9 old versions and 7 refusals and another 8 refusals, and at 2 Mbit/s some transfers broke off. By reading, the holders'
answers to questions queue too, so they count as out of reach before the fix comes into play.
