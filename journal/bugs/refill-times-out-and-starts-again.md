# refill-times-out-and-starts-again: copies on a thin link ran out of time, and their bytes were thrown away

**Found by** an independent tester of the core promises.

**Showed.** A box behind 10 Mbit/s came back with an empty disk, and was owed 70 objects of 5 MB. After 390 s it had 24 or 36 of them, where the link needs 280 s for all.

**Cause.** Up to 64 copies shared the link, and each had a minute and 5 s for each MB, at both ends, whether or not bytes were coming. The stage was then discarded.
Drains, moves, rescues, the mending of rot and a trusted box's check of an unnamed copy had the same deadline. And one chunk that could not be had for a moment ended a copy of any length.

**Fix.** A transfer ends on silence, or when its version is released, and not when its asker stops waiting. A box that asks again gets the same copy.
The asker still moves on, since a stolen box could claim progress for ever. It waits twice as long after each box that runs out of time, so that few
fetch at once from a thin source. A copy whose sources go out of reach waits for as long as it has taken so far, up to a minute.

The tester's case then had all 70 back after 306 s, and the link had carried 367 MB for their 350.

**Test.** `TestAnEmptyDiskRefillsAtTheSpeedOfItsLinkHoweverThin` and `TestADrainToABoxOnAThinLinkEnds` in `internal/custody/repair`, and
`TestACopyThatIsWellUnderWayOutlastsABreakInItsLink` in `internal/read/delivery`, fail without it. `TestACopyThatBringsNothingIsGivenUpAndBegunAgain` shows that silence still ends one.

**Cost.** A box that was too slow for its asker now finishes its copy, which may by then be a surplus. So may a move for balance or demand that outlasts
the wait. A copy still starts again after a restart, or a minute of silence. No change of format or protocol.

**Attack.** An independent tester refilled a real box behind 3 Mbit/s, with deletions and a drain of another box or of itself meanwhile: every version ended with
exactly three copies, and stayed so. With the thin link at the source and stand-ins to ask, 7 of 64 versions were still short after 720 s, though the link needed 256
s and was full throughout. No stolen box was tried.
