# A move that looked like a dip

**The problem.** In [the repeat of an audit](audits/earlier-audits.md#the-repeat), the last look at the disks of
`TestSoak/12_5x2` found version 26 only on `s2-0` and `s1-0`, after `s3-0` had let it go. We took it for a real bug
until there was reason not to.

## What the record shows

The boxes' logs say nothing: a move is logged only at the debug level. The record has this, in seconds:

| at | |
| --- | --- |
| 405 to 417 | Version 26 is read 107 times, 106 of them in site `s4`, which has no floor copy of it. The crowd there is reading seven more objects. |
| 416.06, 416.67, 416.82 | Three of those seven move into `s4`, from `s3-1`, `s3-0` and `s2-1`. Each arrives, and is gone from its old place, within one or two looks of 150 ms. |
| 417.00 | The last look but one finds exactly three copies of everything. |
| 417.00 to 417.38 | The last look hashes 2,981 files, the disks in a random order. `s3-0` no longer has version 26. |

So a move of this version into `s4` was due, and would have fitted inside that look. But the test ended there, and the
third copy was never seen. **The record can't prove it either way.**

## Could the keeper really have done it?

We read every path that removes a floor file, and found no way.

| suspect | why not |
| --- | --- |
| Two witnesses on one box | Answers are kept by box, and `Whole` counts different boxes. |
| An old answer | Each count starts with none, after the holder has stepped back. |
| A witness that itself lets go | It says where it stands *after* hashing, so one that has stepped back says so. Both other holders kept their files to the end. |
| A window in a rename | A file is renamed only into `floor/`, and is synced before it vouches. |
| The sweep | It removes only what the ledger has released, or never had. Every box had listed this version a second before, and nobody released it. |
| A withdrawn upload, a rotten copy with no room, a twin at a start | The publish was 417 s old, the copy hashed right, and the box had not just started. |

## The test was wrong, whatever happened

`TestALastLookAtRunningBoxesMistakesAMoveForADip` holds the old look up before its last disk, with a pipe among the
files, and drains that box meanwhile. The move is a proper one, and the judge gives the very same complaint.

| replacement | |
| --- | --- |
| Follow the last look with another. | Not built. It would also excuse a real dip that was mended in between. |
| Stop every box for the last look. | **Chosen.** It waits until every thread has stopped, so the look is of one moment. |
| Stop them now and then during the run, too. | Not built. It would add pauses to every scenario, and still see only the moments that it chose. |
| Have the kernel report each change under every `floor/`, in one queue. | **Chosen as well.** It disturbs nothing, and the judge replays the changes in order: at each deletion, three boxes in two sites must have the file *then*. |

The looks remain, with all of their rules, since only they know a file's bytes. The new rule is counted as `dipless`. It
is stricter than they ever were: they excuse any dip shorter than about 0.3 s, and `TestADipOfMicrosecondsIsFound`
plants one that they miss and it finds. `TestADipJustBeforeTheLastLookIsFound` plants one that both find.

The whole fault check was then run once, on `4b91f05`, with `-parallel 14` on 14 shared cores. The judge found no
violation in 2,138,804 reads and 32,613 writes, and each of the two rules tested 11,382 deletions. All 14 networks of
`TestSoak` passed. One scenario, `TestOverloadCostsOnlyTimeOrRefusals`, failed a check of its own, of how many reads an
overloaded network still serves; other work was overloading the same cores.

## The lab's audit

It doesn't have this race. It notes the end of the audit *before* its final scan, and judges nothing later than that, so
every loss that it judges has a scan after it. It could still raise a false alarm if one copy moved twice, each time
just behind a scan; we have not seen that. Like the old looks, it excuses a dip that is shorter than two scans.
