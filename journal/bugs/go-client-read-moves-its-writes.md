# go-client-read-moves-its-writes: a Go client's confirmed write was undone by its own earlier one

**Found by** an independent check of the clients.

**Showed.** A `Client` had two boxes, and the first was paused for 5 s. A `Put` there timed out with `ErrUnsure`. A `Get` of another name failed over to the second box, and the next `Put` of the first name followed it and was confirmed.
When the first box went on, the earlier `Put` committed and became the newest, in 2 runs of 2. Without the read, both went to one box and kept their order.

**Cause.** Writes began at whichever box had last answered a read, a listing or a watch. So [the rule](go-client-stays-at-a-dead-box.md) that they stay at a box with one in doubt held only in a program that never read.
They also went back to a box a minute after it had refused a connection, whatever was in doubt at the other.

**Fix.** The `Client` notes where a name has a write in doubt. That name's writes begin there until one that began later is confirmed. They still leave a box that takes no connection.
Other names follow the reads as before, which is how they leave a box that hangs or is cut off.

**Test.** `TestAReadDoesNotMoveTheWritesOfANameThatIsInDoubt`, `TestANameThatIsInDoubtDoesNotGoBackToABoxThatHasReturned` and `TestAnEarlierWriteDoesNotSettleTheDoubtOfALaterOne` in `client` fail without the fix.
`TestANameThatIsInDoubtLeavesABoxThatTakesNoConnection` guards its limit.

**Cost.** While a box hangs or is cut off, and still takes connections, the names that are in doubt there can't be written by that `Client`, though another box is well. A read used to free them. The `Client` keeps a pointer for each such name.

**Attack.** An independent check saw the three tests fail with the fix undone, and the case that first showed the bug pass on real boxes, once. It looked for other holes only by reading, and found none.
