# start-looks-at-every-boxs-notes: on a machine that had run many boxes, a start took over 10 s

**Found by** the fault check, at `256b9208` with `-seed 46121`.

**Showed.** Restarted boxes still refused connections 10 s after they were launched. One took 14.3 s to be ready, of which catching up was 0.3 s.

**Cause.** Boxes keep notes in one folder under `/dev/shm`, and each start looked at every file there, twice, to remove those of over a day.
Hours of tests had left 35,792. A trace of one start showed 71,578 such calls, and 0.46 s of CPU in all, which busy cores stretched.

**Fix.** The folder is swept at most once an hour, by whichever box starts.

**Test.** `TestAStartThatFollowsAnotherLooksAtNoOtherBoxsFiles` in `internal/sys/volatile`.

**Cost.** A dead box's note may stay an hour longer.
