# parked-writes-deadlock-and-are-dropped: later writes held the memory that the earlier ones needed

*The line that this was a bug of has gone, with its tests. [The fence](../write-fence.md#what-checks-it) replaced it.*

**Found by** an independent check of the fix for [unanswered-writes-dropped](unanswered-writes-dropped.md), which caused it.

**Showed.** With no fault, a client sent 1,150 short writes of one name and then 100 of 600 KB, and waited for no answer. The
name stood still for 123 s, and 59 of the last 100 were dropped unheard.

**Cause.** Order among a name's writes rested on seeing that their client had left. That can't be seen while its FIN lies
behind a body that the box hasn't read. So the large writes were taken for rivals, and went to the gate in any order. The 32
that were let in were read, were seen to have left, and waited for earlier ones while they held their token's whole share.

**Fix.** A parked write may have left, so its token's later writes of that name stay outside the gate until it is let in.
That alone leaves other ways for a later write to get in first: another token, HTTP/2, or a request that is slow to reach its
handler. So the gate also lets in a write that one inside is waiting for, whatever is left, one at a time for each token.

**Test.** `TestWritesWhoseLeavingIsUnseenAllTakeEffectAfterABurst`,
`TestLaterWritesThatHoldTheWholeShareDoNotStarveTheOnesThatTheyWaitFor` and `TestATokenGoesOverItsShareByOneUploadAtMost` in
`internal/api/writes`. The tester's script now prints "all took effect, in order".

**Cost.** A token can hold one upload more than its share. A short write no longer passes its own token's large one of the
same name that waits at the gate.

**Attack.** An independent tester reran the burst, and all 1,250 writes took effect in order. Behind 1,040 stalled uploads, 240 unanswered writes and
deletions of mixed sizes among 20 names all took effect, and each name held its last. Each was one run.
