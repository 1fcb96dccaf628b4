# refused-write-lands-after-a-later-one: a write that had got 503 undid later, confirmed ones at the same box

**Found by** an independent check.

**Showed.** A trusted box was cut off for 4 to 5 s. A client there got 503 for a deletion, repeated it, and published the name again. Some 1.5 s after that 201 the name was deleted, in 7 of 21 rounds.
In the same way `private: false` undid a confirmed `private: true`.

**Cause.** The box gave up with its proposal still in a stalled connection. Later ones overtook that on a new connection, and then TCP delivered it.

**Fix.** A box calls off each write that it gives up on, as soon as it has a leader, and proposes no other until then. A call-off has the write's ID and is always refused, so whichever is first in the log stands.
It holds for every kind of write together, since a deploy, a deletion and an order can undo each other.
A write that is repeated at another box can still be overtaken, until the first box is back in touch or the ticket ends.
An ordinary box's orders, and those that are still under way, were [mended next](left-order-undoes-a-later-one.md), and so was [a write from before a restart](write-from-before-a-restart-undoes-a-later-one.md).

**Test.** `TestAWriteThatWasGivenUpUndoesNoLaterOneAtItsBox` and `TestABoxProposesNoWriteUntilThoseThatItGaveUpAreCalledOff` in `internal/ledger`, which fail without the fix.

**Cost.** One more entry for each such write, which every build understands. After an outage, or a client that hung up in mid-commit, the box's writes wait a commit longer for each 256 of them.
If those can't be committed, they get 503.

**Attack.** An independent check saw both tests fail with the fix undone. Five real boxes, three of them on the build before, went through 150 s of cuts, pauses and kills, beside 35,400 clients that hung up.
All 4,876 names that were written at the two new boxes ended as last confirmed, and both wrote again within 1.4 s of each fault's end. A box with 3,000 writers did so 0.8 s after a cut, as the build before did. Slow links were not tried.
