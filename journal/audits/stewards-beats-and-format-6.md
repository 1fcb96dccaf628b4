# Stewards, beats and format 6, on real boxes

An independent check tried to make these mechanisms break [a promise](../../docs/GUARANTEES.md). In ten runs of `1ac46f30` it broke none.
Each run was made once, on a `tidewater dev` network of 8 to 20 boxes, on four cores of a crowded machine. So the times are only upper bounds.

## The load and the judge

Seven runs had about four writes and 25 reads a second. The writes made new names, and replaced or deleted six busy ones, two of them private.
Each new name was read at three random boxes, paused ones included, as soon as its 201 came. Other reads had `Tidewater-Min-Version`, a signature,
no signature for a private name, or a name that was never published.

The record, of about 2,900 acknowledged writes and 24,000 reads, was searched for these, and had none:

- wrong bytes, a number given twice or out of order, or a version below the one that the client asked for;
- "never published" after a 201;
- an unmarked answer that lacked a version acknowledged 10 s before;
- a private name's bytes or 404 with no signature.

Refusals and marked old answers were listed by fault, and read by hand. They came in a cut or within a second of its heal, with no leader or
during an election, or at boxes that `upgrade finish` had shut out. Floors were counted by hashing the running boxes' files.

## The runs

| trusted boxes | faults | what was seen |
| --- | --- | --- |
| 8 of 18 | All stewards paused for 22 s. Then killed with the leader, and one wiped. Then their sites and the leader's cut off. | Followers took their office. Floors were whole 29 s after the kill. |
| 3 of 8, and 5 of 12 | One or two stewards paused as an ordinary holder died. Then the leader paused, and a steward wiped. | Floors were whole in 42 s. No write failed, but one at a box as it was paused. |
| 8 of 12, idle | All stewards and a holder paused for 15 s. Then the stewards cut off, and two holders down for 14 s across the heal. | No floor file was made or deleted. |
| 7 of 13, and 4 that can't be dialled | Stewards paused. A cut, with 120 reads held for a new name. Then most voters and the stewards with no seat killed. | Each held read got the version within about a second of the heal. With no leader, floors were whole in 57 s. |
| 8 of 18, and an origin | Stewards killed. Then three voters and a steward, a forced recovery at another steward, and the return of the dead. | First reads of the origin got 503 only with no leader, and once as the recovery ended. Floors were whole 25 s after it. |
| 7 of 16, from 0.3.0 | New ordinary boxes under an old leader, a wipe, a cut, and three boxes taken back. The leader killed as the first steward took office. | Floors were whole in 39 s. |
| the same | Both old voters killed, so that a new build led in format 5. A wipe, a cut, and `upgrade finish` with old ordinary boxes running. | Floors were whole in 45 s. The boxes that were shut out marked every old answer. |
| 8 of 20 | A version published while most boxes were cut off or down. All others that had it were killed, and the rest came back with no leader. | Every box served it at the first look, after 2 s, whether a steward or a voter had published it. |
| 7 of 14 | A cut deposed the leader. The other side reseated, published, and lost all voters but two. Then the heal. | Every box served it at the first look, after 10 s. |

Floors leave out versions whose three holders were all dead. Those were whole once the holders were back.

The last run followed a wrong guess. A deposed leader and its nearest voter are each other's first choice, so neither searches, and two such
pairs might never meet. The news crossed all the same. The run doesn't show by which way, or that it would among hundreds of sites.

## A second checker

A checker that shares no code with the project then ran once on `a49a5416`, with a new seed and 8 trusted boxes of 16. It killed, paused and cut off
leaders and voters for three minutes, under 30,346 reads and 2,427 writes, with S3, services, an origin and backups. It ended with status 1, for the last of these:

- With no leader, 58 of a publisher's signed S3 reads got 503. That is [a known issue](../bugs/some-reads-need-the-voters.md).
- A client that sent nothing to go by went backwards 15 times, which no promise forbids.
- With no fault, two calls got 503, "another call with this Idempotency-Key has overtaken this one". Each had a twin with its key, sent to another
  box within a millisecond, which got 200. A box that can't tell whether another try has taken effect [may answer 503](../../docs/reference/services.md), so the checker's rule is too strict.

## Not tried

Four trusted boxes, a restore from a backup, boxes on thin links, wrong clocks, hung disks, one-way cuts and overload.
No network had a second tier in its tree. The boxes that couldn't be dialled refused connections, where a real NAT is silent.
