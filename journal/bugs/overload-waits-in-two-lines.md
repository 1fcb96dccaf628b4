# overload-waits-in-two-lines: an overloaded publisher answered late, and saved little

**Found by** [the run of 150 boxes](../150-boxes-behind-nat.md).

**Showed.** It repeats among 22 boxes on packet links, with 30 s of publishes at one. Each row is one run, on shared cores. The lab's clients give up after about 30 s.

| link | sent | before: saved, refused, unanswered | after |
| --- | --- | --- | --- |
| 12.5 Mbit/s | 750 of 250 kB | 36, 639, 75, and in another run 40, 141, 569 | 90, 659, 1 |
| 50 Mbit/s | 300 of 1 MB | 58, 0, 242 | 98, 202, 0 |

**Cause.** The gate had memory for 60 uploads, and the rest waited there unseen. So the link's own line never looked long, and each batch waited its 20 s in it before the next was let in.
And with 10 s of the link's work under way on many connections, single uploads took up to 58 s. Late holders were not replaced, since the time that they are allowed grew with the uploads that only waited.

**Fix.** An upload's 20 s run from its arrival at the gate. Once a line has stood for 5 s, those that the link's measured rate won't reach in time are refused at once. Only 4 MiB sets out before the link has shown its rate,
and then 2 s of its work. Starting with 16 MiB was tried, and left 56 late on 4 Mbit/s. `deploy` now repeats a refused upload for as long as its others get through: behind 8 Mbit/s it had failed on 50 files of 400 kB.
[A fast link is not covered](fast-links-overload-waits-at-the-gate.md).

**Test.** `TestAnOverloadedPublisherAnswersInTimeThoseWhoWaitAtItsGate` and `TestADeployRepeatsARefusedUploadForAsLongAsItsOthersGetThrough`.

**Cost.** After a quiet time, a burst of over 4 MiB of copies takes a round trip more. A burst of 20 to 25 s of the link's work, which used to fit, is refused in part. So is a line that has not moved for 5 s.
