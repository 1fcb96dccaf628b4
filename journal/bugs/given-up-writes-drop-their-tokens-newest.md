# given-up-writes-drop-their-tokens-newest: writes that send no body can drop their own token's whole ones

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [unanswered-writes-still-dropped](unanswered-writes-still-dropped.md), which caused it. It is what is left of
[making-way-drops-another-tokens-newest](making-way-drops-another-tokens-newest.md).

**Showed.** In a test, a token sends 50 whole, unanswered writes of a name. It then begins 200 more, which use up its places at the port, and sends no body for
those. Only the first 17 take effect, so the name keeps an old body. None that was dropped had been acknowledged.

**Cause.** An earlier write makes way for a later one that is still unread, and may never be whole or may fail its condition. The box can't know that until it
reads the body, and has no place in which to do so.

**Fix.** No write makes way for another any more, so the three rules that dropped them are gone. They were there because a waiting write took 48 KiB of its port.
Now it is [parked](publish-flood.md), at 11 KiB, and waits for as long as its turn takes. One that has stalled is still overtaken, but only by a later one that has
been saved. Before, one that was unread could do that too.

**Test.** `TestWritesThatAreGivenUpDropNoneOfTheirOwnTokens` in `internal/api/writes`. In its earlier form, with a fifth as many given up, it showed the bug.
`TestAWriteWhoseBodyNeverComesOvertakesNoSlowOne` is for the stalled write.

**Cost.** A line that is full now refuses its newest write, where it dropped its oldest: see [unanswered-writes-dropped](unanswered-writes-dropped.md).

**Attack.** An independent tester found, by reading, no rule left that drops a write for one that is unread, and did not repeat this case on real
boxes. The parking that replaced those rules [dropped whole writes in another way](parked-writes-deadlock-and-are-dropped.md).
