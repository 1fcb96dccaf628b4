# burst-on-real-tcp-gets-old: a burst of reads on a thin uplink gets old versions, 503s and broken transfers, with no fault

**Found by** an independent check of the fix for [queue-brings-old-version](queue-brings-old-version.md).

**Showed.** The kernel capped a site's link, with a queue of 300 ms that drops what doesn't fit. Each burst needed 16 to 24 s of it. At 0.5 Mbit/s, 4 of 24 reads got
the version before, marked stale, some after 1.2 s. At 2 Mbit/s, 15 of 40 got 503, and 2 were broken off. At 20 Mbit/s all was well.
A later independent check showed that it needs no loss. Behind a proxy of 1.5 Mbit/s that drops nothing, 11 to 18 of a burst of 24 small reads got the version before, marked stale, after 1 to 7 s.
With two boxes in the site, up to 16 did, up to 9 were broken off, and up to 3 were refused. At 20 Mbit/s all 72 were new. The build from before loans were kept does the same.

**Cause.** By the timings, and not traced. Every read's start is asked for at once, and the link drops much of it. A holder's connection then carries nothing for seconds.
So the holder leaves a question unanswered for 1 s, and counts as out of reach. That second grows only with answers that have come.
Where nothing is dropped, questions seem to queue behind chunks, with the same result. That was not traced either.

**Open.** One attempt failed. It gave a question as long as the starts of reads had lately queued. In one run, 44 of 70 reads got the new version whole, and 46 without it.
The first wrong answers come before any queue has been measured. To a reader, such a holder looks like one beyond a cut that spares other sites.
Holding starts back to the link's speed, so that little is dropped, has not been tried. Nothing has been tried on the link that drops nothing.

**Test.** `TestKnownIssueAHolderWhoseConnectionStallsInABurstIsNotTakenForCutOff` in `internal/read/delivery` is expected to fail. It plays the stall, and not TCP.

**Cost.** None.
