# lossy-links-outlast-a-client: on packet links with loss, a few reads outlast their client's 10 s

**Found by** the fault check, at `a6a62cec`, with `-seed 7 -packets stock -loss-pct 0.5 -jitter 5ms`, on a busy machine.

**Showed.** In `TestFiftyHoldersLetGoAtOnce`, 4 of 15,728 reads had begun a version of 1.5 MB, and had not ended in 10 s. In `TestALongTheft` a read had no answer in that time. No byte was wrong or lost.

**Cause.** Not traced. Those tests were run once on such links, and not on an earlier build.

**Open.** No fix has been tried.

**Test.** Those two, with those flags. It still needs a test that is expected to fail.

**Cost.** None.
