# Bytes that stayed too long

**The problem.** In [one run of 160 boxes](scale.md#the-runs), two had 0.9 and 1.7 MB above their floor about 40 s after
the preload.

**Finding it.** We logged each time that a publisher gave up on a holder, each such notice that arrived, and each stage
that ran out its 45 s. Then we preloaded 16,666 objects into 100 boxes
(`tidewater-lab generate rush --boxes 100 --duration 5s --warmup 1s`, then `run`), on a busy machine.

| | notices sent | arrived | stages left for 45 s | commits left in doubt |
| --- | --- | --- | --- | --- |
| as it was | 79 | 79 | 0 | 0 |
| with one box a second stopped for 2 to 11 s, as if starved | 942 | 939 | **3** | 6 |

In all three the connection had broken. The notice "drop what you have staged" goes over the link that has just failed,
and the mesh rightly drops notices to a box that it can't dial. Two were of 0.7 MB, and one of 2.5 MB. We have no logs
of the 160-box run, so it is the same symptom, and not proof of the same cause. Reading the code gave two more ways: a
piece that arrives after the seal starts a new stage, and a publisher that restarts tells nobody.

| option | |
| --- | --- |
| A shorter wait. | It would break the upload of a client that pauses. Not built. |
| Repeat the notice until it is answered. | It mends only the first of the three. Not built. |
| **A holder whose stage has been quiet for 2 s asks the publisher.** | Chosen. It costs nothing while bytes flow, and mends all three. Only a "no" ends the stage. |

**Commits in doubt** leave whole files, on three disks, until their tickets end: 40 to 50 s, and 10 s more for each
20 MB. The lab waits 60 s, which is too close. So the publisher now asks for the same commit again, on a condition that
can't hold. The ledger gives every repeat of a request the first one's result, so the answer is either "it is there" or
"it never will be", and after the second the files go at once. Repeating the commit itself would also end the doubt, but
might publish, long after a refusal, over the client's own next version.

With both changes, the starved preload left nothing staged when it ended (one run). Before, three stages held the lab's
clock up for about 30 s.

What remains: a publisher that is dead or cut off leaves its stages for 45 s, and its sealed files until the ticket
ends.
