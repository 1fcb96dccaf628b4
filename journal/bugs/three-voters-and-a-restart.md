# three-voters-and-a-restart: with two voters dead, a restart of a third stops publishing until a fourth is back

**Found by** the independent reviews of `903b918`.

**Showed.** Three of five voters were up, with intact disks, and nothing could be published for 45 s. The documents said that
three were enough, and the restarted box's `/readyz` said only "ready".

**Cause.** A voter that restarts with no leader votes only once four of the five have shown their logs.

**Open.** No rule can do better and still survive one old disk. Call the two that ran on A and B, the one that restarted C, and
the silent ones D and E. In one history D and E are dead, and C was off for five seconds. In another, C, D and E were cut off from
A and B in those seconds, elected a leader, and acknowledged a publish; then C's machine was put back from an image of just
before. A, B and C see exactly the same messages and the same disks in both. If they commit in the first, they commit in the
second, and give that version number again. `progress` can't tell them apart, since it goes back with the machine. So the rule
stays. GUARANTEES.md and the guide to upgrading now state it, and `/readyz`, which must say 200 while the box serves, adds that
its vote is withheld. A spare trusted box ends the exposure 8 s after the two have died.

**Test.** `TestThreeVotersPublishThoughOneOfThemHasRestarted` in `internal/ledger` is expected to fail, and the case still fails.
`TestAVoterWithAnOldOrEmptyDiskCannotLoseARecord` is the second history.

**Cost.** None.

**Attack.** An independent check went through the proof, and found no gap, given that a machine may be put back whole and that safety may
not rest on how long a box was away. The case still fails.
