# deep-buffer-gives-old-versions: a burst behind a router that buffers for 5 s or more got older versions, with no fault

**Found by** an independent tester. It is what was left of [long-burst-gives-old-versions](long-burst-gives-old-versions.md).

**Showed.** Three real boxes shared 0.5 Mbit/s, with a buffer of 5 or 10 s. They were asked for 40 names of 150 or 250 kB, two a second. In 4 runs of 6, two to four reads got the version before, marked stale.

**Cause.** Whether the uplink explained a silence was judged afresh at each moment, and one lapse was enough to give a holder up, for every read that wanted it. Traces showed two kinds.
In such a queue TCP backs off, connections are closed and dials fail, so nothing that is still asked for may come for many seconds. And now and then one chunk seemed prompt, as the late answer to an earlier request would.

**Fix.** A box remembers a jam: bytes that have kept coming for 5 s, while chunks took that long. For as long again as it has lasted, up to 30 s, any silence is the link's. Three prompt chunks in a row end it.

| | runs with an old version |
| --- | --- |
| A jam is remembered, until one chunk is prompt. | 3 of 24 |
| It ends at the third, but one still counts against the holders. | 3 of 24 |
| None counts until the third. | 0 of 36 |

About 28 reads of 40 get 503, as before, since [the link can't carry them in 30 s](long-burst-is-refused-in-part.md). A link that others' traffic has filled, so that none of the site's bytes come, is still a cut.

**Test.** `TestASilenceThatFollowsAJamIsTakenForACutOnlyOnceItHasLastedAsLong` and `TestOnePromptChunkDoesNotEndAJamButSeveralDo` in `internal/read/fetch/machine`.

**Cost.** If a real cut comes in a jam, or just after one, a read that needs an older version waits up to 30 s for it, or gets 503. A stolen site-mate's [false report](false-queue-holds-a-read.md) outlasts itself likewise.
