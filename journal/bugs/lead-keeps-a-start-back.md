# lead-keeps-a-start-back: beside a stolen lead, a version with three holders in reach was refused for 20 s

**Found by** `TestALongTheft` at `d42c56bc`, seed 10300.

**Showed.** Nothing was cut. A box whose only living site-mate was the thief refused every read of one name after 8.6 s, until the thief was stopped. Three honest boxes had the newest
version, and the box had the one before on its own floor. The judge excuses a thief's site-mate that has no copy of what is owed, so only one of those reads counted.
It had been put down to [mute-cut-refuses-old-version](mute-cut-refuses-old-version.md), which has the same signs and another cause.

**Cause.** The record has no fetches, so the test was run again with each late one printed. The request for the version's hashes was open at the thief, as the site's lead, and had been put to nobody else.
A lead that was sending anything at all counted as busy with its queue, and for 30 s its requests were neither repeated elsewhere nor given up. The thief answered other reads with wrong bytes, and those counted.
Every reader of the version joined that one request. When a read's time was up, the holders were in touch and answered its search, so it rightly took no older version.

**Fix.** The excuse was wider than its reason. A lead holds back only what is not a read's start, so its other chunks now excuse only that. A start is excused as it is at any other source: by
[a queue on the uplink](burst-on-real-tcp-gets-old.md). And a site-mate's bytes count as progress only if they are right.

**Test.** `TestALeadThatSendsOtherChunksCannotKeepAStartBack` in `internal/read/delivery` is refused after 8.6 s without the fix, in the same words. The two `TestALeadThatSends…` in
`internal/read/fetch/machine` each fail without their half. A lead that also reports a queue is [another bug](false-queue-holds-a-read.md).

**Cost.** A start that a busy lead has not sent in 0.5 s may be asked of a holder too, out of the budget for hedges, unless the site has been told of a queue. A lead of a build that reports none costs more of those.
Three real boxes behind 1.5 Mbit/s took a burst as before: every read got the new version, and the link carried 1.2 to 1.4 times its bytes, against 1.3.

**Attack.** An independent check ran bursts at three real boxes behind 0.128 to 4 Mbit/s, with no thief, and got no old version. One burst, which needs 19 s of 0.5 Mbit/s, was run 14 times on each build.
The link carried 1.72 times its bytes, against 1.69 before. Some reads were refused after 30 s in 5 runs, against 7: `thin-burst-outlasts-its-reads`, which was not traced. The three tests fail with the fix undone.
