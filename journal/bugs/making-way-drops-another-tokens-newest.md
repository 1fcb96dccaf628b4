# making-way-drops-another-tokens-newest: writes that sent no body dropped another token's whole ones

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [unanswered-writes-still-dropped](unanswered-writes-still-dropped.md), which caused it.

**Showed.** A token with no place left at the port began 70 PUTs of a name, and sent no body. Of another token's 101 whole, unanswered writes of that name, 83
were dropped, the newest too.

**Cause.** A write that was still unread dropped earlier ones, whoever's they were. It did so at once to get a place, and also after 20 s outside the gate if
its own token had most of its places.

**Fix.** An unread write drops no waiting write of another token, in either way. On real boxes all 101 now take effect, and the last sent is the newest.
A token could [still do this to itself](given-up-writes-drop-their-tokens-newest.md), and since that was mended no write makes way at all.

**Test.** `TestAnUnreadWriteDropsNoneOfAnotherTokens` in `internal/api/writes`, which fails without either half of the fix.

**Cost.** A token with no place left gets 503 where it took another's place.

**Attack.** An independent tester ran the first script again, and all 101 writes took effect. So did 200 unanswered writes of two tokens in turn, with the last as the newest, and 150 bodiless
writes of other tokens did not delay a whole one. The test fails without either half of the fix.
