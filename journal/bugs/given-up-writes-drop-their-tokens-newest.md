# given-up-writes-drop-their-tokens-newest: writes that send no body can drop their own token's whole ones

**Found by** an independent check of the fix for [unanswered-writes-still-dropped](unanswered-writes-still-dropped.md), which caused it. It is what is left of
[making-way-drops-another-tokens-newest](making-way-drops-another-tokens-newest.md).

**Showed.** In a test, a token sends 50 whole, unanswered writes of a name. It then begins 200 more, which use up its places at the port, and sends no body for
those. Only the first 17 take effect, so the name keeps an old body. None that was dropped had been acknowledged.

**Cause.** An earlier write makes way for a later one that is still unread, and may never be whole or may fail its condition. The box can't know that until it
reads the body, and has no place in which to do so.

**Open.** No fix has been tried, for want of time. The fix that caused it stays, because the old bug was worse: a burst in which every write was whole lost its
newest. This one also needs the same token to give up its later writes, or have them refused.

**Test.** `TestKnownIssueWritesThatAreGivenUpDropTheirOwnTokensNewest` in `internal/api/writes`, which is expected to fail.

**Cost.** None, as nothing has changed.
