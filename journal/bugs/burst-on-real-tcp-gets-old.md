# burst-on-real-tcp-gets-old: a burst of reads on a thin uplink gets old versions, 503s and broken transfers, with no fault

**Found by** an independent check of the fix for [queue-brings-old-version](queue-brings-old-version.md).

**Showed.** The kernel capped a site's link, with a queue of 300 ms that drops what doesn't fit. Each burst needed 16 to 24 s of it. At 0.5 Mbit/s, 4 of 24 reads got
the version before, marked stale, some after 1.2 s. At 2 Mbit/s, 15 of 40 got 503, and 2 were broken off. At 20 Mbit/s all was well.
A later independent check showed that it needs no loss. Behind a proxy of 1.5 Mbit/s that drops nothing, 11 to 18 of a burst of 24 small reads got the version before, marked stale, after 1 to 7 s.
With two boxes in the site, up to 16 did, up to 9 were broken off, and up to 3 were refused. At 20 Mbit/s all 72 were new. The build from before loans were kept does the same.

**Cause.** Traced on real boxes, with and without loss. There were four.
- A box was heard only when a whole frame had come, and a chunk took seconds. So a holder that was sending was a suspect within 50 ms.
- Each chunk was then asked of every holder, and again after 5 s. In one run 134 chunks came for 53, so the burst outlasted every read.
- A question waited behind those chunks, for up to 30 s, and its time grew only with answers that had come. One box's connections could also take the whole link from its site-mate's.
- A read gained time only from starts that had come, and not from the queue that it was in.

An earlier attempt gave a question as long as starts had lately queued. It failed, since the first wrong answers come before any has come.

**Fix.** One rule says when silence is the link's, in `internal/read/fetch/machine/queue.go`: in the latter half of the wait, bytes that the site had asked for have come,
and no later request has had a prompt answer. Bytes count before their frame is whole, and a box that sees such a queue tells its site-mates.
While that holds, a request is not repeated, a question stays open, and a read gains time. A box that sends nothing itself is still given up,
after 5 s or twice the queue. Before a queue could show, only four chunks are asked of a second box. In a full cut nothing comes, so nothing waits longer.

One box that sends slowly looks like a thin link. So a rival is still tried, until a second box is seen to be as slow, and a read gains time only then, or once a chunk has been verified.

A box that waits through a lead reminds it each second. At first it did so for readers who had left too, which brought [abandoned-reads-queue](abandoned-reads-queue.md) back.

Starts are not held back. A burst on a link that has just become thin has been asked for before anything could be measured.

**Test.** `queue_test.go` in `internal/read/fetch/machine`. In `internal/read/delivery`, `TestAHolderWhoseConnectionStallsInABurstIsNotTakenForCutOff` and
`TestABoxWhoseSiteMateHasTakenAllOfTheUplinkIsNotTakenForCutOff` fail without the fix, and `TestAHolderBeyondACutIsGivenUpInTimeThoughTheUplinkIsFull` guards the other side.
On real boxes, with the kernel's cap and with the proxy, from 0.25 to 20 Mbit/s, every read of every burst then got the new version, whole.

**Cost.** A new notice inside a site, four times a second while its uplink has a queue. Earlier builds drop it. On a full uplink, a holder beyond a cut is given up after 5 s or more, and not 1 s.
Each read pays that anew: an independent tester's reads of an old version waited 7 to 22 s in a partial cut, while downloads filled 0.5 to 2 Mbit/s. They had taken 2 s, when most of the downloads failed.
Beyond the first four, chunks that were asked of a holder that has stopped move on a round trip later, or after 0.5 s in a cut. A chunk whose bytes keep trickling in is hedged after 1.2 s, and not sooner.
A stolen box can report a queue that isn't there, and so have its site-mates' reads in a cut wait over 20 s for an old version, which is [an open bug](false-queue-holds-a-read.md). A burst that needs over 30 s is still refused in part.
A box can't tell from a cut a link that others' traffic has filled so that none of the site's bytes come.

**Attack.** An independent tester ran 11 bursts on real boxes with the kernel's cap, and 60 reads beside publishes or none, and got no old version and no broken transfer.
One burst that needed 19 s had 4 of 24 reads refused after 30 s, which six repeats did not show. In a partial cut with a full uplink, old versions came right and marked, but after 7 to 22 s.
