# stolen-lead-fails-its-sites-reads: a stolen box can make its site-mates' reads fail, with honest holders in reach

**Found by** [an independent audit](../audits/closing-audit.md).

**Showed.** In simulated time, the box that leads a name sent none of it, and reported a queue on the uplink. Its site-mate's read got 503 after 30 s.

**Cause.** A box asks no second source while its lead is in a queue, since that would only lengthen the queue.

**Open.** One trial of another source in each 5 s was tried, and the test then passed. It was not kept. On an honest link of 0.5 Mbit/s, three boxes' trials would take over half of it,
and fewer spare chunks than that have [had reads refused](thin-burst-outlasts-its-reads.md) with no fault. A box [can't tell the two apart](false-queue-holds-a-read.md) without such a trial.

The audit names two more harms, for which nothing was tried. A relay can forge refusals and standing orders of its own site; to stop that, each would need a signature.
A box that shows a signed head and keeps back its entries holds a leaderless neighbour's reads for 9 s. It looks just like an honest one on a thin link, whose entries the read is owed.

**Test.** `TestKnownIssueAStolenLeadCannotFailItsSiteMatesRead` in `internal/read/delivery` is expected to fail.

**Cost.** None.
