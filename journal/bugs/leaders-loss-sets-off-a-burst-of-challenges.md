# leaders-loss-sets-off-a-burst-of-challenges: boxes asked again and again for a beat that nobody could give

**Found by** CI, in which `TestWithEveryVoterDeadBoxesPollNoMoreThanWithALeader` failed with 2,068 polls against 2,063.

**Showed.** In the 10 s after every voter died, 85 boxes sent about 2,050 polls, and 2,075 with a leader. The test failed 3 times in 32. On 0.4.0 they sent 1,945 to 2,030, and it failed in none of 32.

**Cause.** 860 of those polls came in the first second, and 380 of them were challenges. Rounds stopped only once a beat was overdue, at 1.75 s. Until then each waiting reader's retry,
each new reader, and each hedge that reached a backup parent set off another round at every box above it. The look beyond a box's site, which is new since 0.4.0, used up the margin.

**Fix.** Once a beat that a box has asked for is late, and its hedge has had as long, the box holds its next round until a beat comes, and drops that if beats stop.
And rounds go to the backup parent as soon as it is asked, not once it has answered.

The second half is for `TestAStreamOfConfirmationsGoesRoundAParentThatIsPaused`, which allows 1.5 s and was nearly as close to its limit. There a site-mate's hedge waits for a box's next round.

| | polls in the 10 s | the longest confirmation behind a paused parent |
| --- | --: | --: |
| before | 2,045 to 2,139 | 1.49 s in 300 runs |
| readers don't retry without a beat | 1,960 to 1,993 | 1.61 s in 300 |
| hold as soon as the round is hedged (landed first, and failed that test 5 times in 30) | 1,710 to 1,846 | 1.92 s in 30 |
| hold at twice that | 1,937 to 1,950 | 1.54 s in 300 |
| **the same, with the early detour** | 1,796 to 1,942 | 1.33 s in 100 |

**Test.** `TestWhileABeatThatWasAskedForIsLateABoxAsksItsParentForNoOther`: 10 challenges at most, where there were 72 to 128. The two older tests are unchanged.

**Cost.** If a round and its hedge are both lost, the next waits for a beat, which comes each second. While a parent is silent, a backup that doesn't answer has the rounds until the next hedge.
