# leaders-loss-sets-off-a-burst-of-challenges: boxes asked again and again for a beat that nobody could give

**Found by** CI, in which `TestWithEveryVoterDeadBoxesPollNoMoreThanWithALeader` failed with 2,068 polls against 2,063.

**Showed.** In the 10 s after every voter died, 85 boxes sent about 2,050 polls, and 2,075 with a leader. The test failed 3 times in 32. On 0.4.0 they sent 1,945 to 2,030, and it failed in none of 32.

**Cause.** 860 of those polls came in the first second, and 380 of them were challenges. Rounds stopped only once a beat was overdue, at 1.75 s. Until then each waiting reader's retry,
each new reader, and each hedge that reached a backup parent set off another round at every box above it. The look beyond a box's site, which is new since 0.4.0, used up the margin.

**Fix.** Once a beat that a box has asked for is so late that its round is hedged, the box holds its next round until a beat comes, and drops that if beats stop. Hedges go on as before.
The 10 s now have 1,710 to 1,850 polls, in 32 runs. To hold back only the readers' retries left 1,975.

**Test.** `TestWhileABeatThatWasAskedForIsLateABoxAsksItsParentForNoOther`: 9 challenges at most, where there were 72 to 128. The older test is unchanged.

**Cost.** If a round and its hedge are both lost, the next waits for a beat, which comes each second.
