# wiped-snapshot-maker: a box that had made the snapshot on offer could not refill its own disk

**Found by** [the outside check](../audits/outside-check.md).

**Showed.** In an independent check, a trusted box was wiped just after it had made a snapshot. It refused everything
for 156 s, until the others forgot that snapshot.

**Cause.** A page's maker is the last to be asked for it. So the box asked only itself, found the page gone, and was
given the same manifest again.

**Fix.** A maker that wants a page itself asks its sources, as any box does. If that fails, it next asks for a later
snapshot. To others it still says at once that the page is gone.

**Test.** `TestSnapshotsThatAreHardToGet` in `internal/ledger`, whose last scenario fails without the fix.

**Cost.** None.

**Attack.** An independent check read for a loop among the questions, and found none. The test fails with the fix taken out.
