# Live video and expiry

**The problem.** A stream leaves a segment and a playlist every two seconds, for ever.

Expiry is three more conditions in retention's sweep, which now runs at each tick, since ages change at no other time.
Expiring names alone would have left two things growing: the playlist, which is never old, keeps its versions, and each
segment leaves a deletion for a day. So a version expires with its successor's age, and a deletion with its own.

**ffmpeg doesn't wait for a segment's answer**, and the playlist, being smaller, was saved first. We polled two 6 Mbit/s
streams from a far box, and asked for each segment as soon as it was listed. 12 of 28 failed. With a playlist waiting
for its folder's earlier writes, none of 28 did. That is one run of each.

**A trap that remains.** A master playlist and an fMP4 header are published once, and so expire under a running stream.
Sparing what is still read would have made deletion depend on demand. [The guide](../docs/guides/live-video.md) has the
two ffmpeg flags that send them again.

## Ten minutes

    go test ./lab/e2e/buckets -v -timeout 20m -run LiveStream -stream-for 10m

One run, on a busy machine and without faults: 2 Mbit/s into a private bucket with an expiry of 14 s, four sites of
three boxes, and two ffmpeg players in each site.

| | |
| --- | --- |
| frames at each of the 8 players | 15,000 of 15,000, with no stall |
| all bytes between sites, over the stream's bytes × 3 uplinks | 1.09 |
| peak object bytes on all disks, in each third | 37.1, 32.7, 33.6 MB, of 150 MB published |
| peak records | 50, 49, 49 |
| the ledger's files on all disks | 14.7, 16.0, 17.3 MB |

The last row is not flat: the log grows by about 0.5 KB/s on each box until [it is trimmed](../docs/design/ledger.md),
at about 16 MB, which ten minutes don't reach.
