# slow-snapshots: a snapshot stalled on a thin link, or at the will of its source

**Found by** the independent reviews of `903b918`.

**Showed.** At 1 Mbit/s, a snapshot of 22 MB was under half done after five minutes, though 35 MB had crossed. By
reading, a stolen source could take 20 s over each 16 pages for as long as it liked.

**Cause.** A box always asked for 16 pages, and threw away any that took over 10 s. It changed source only when one
failed.

**Fix.** The window shrinks while pages are slow, and each timeout doubles the next. A box that gets under 4 Mbit/s
tries a voter or a seed for 5 s, and stays only if that is four times as fast, or is not slow. Site-mates take turns.
Trying any other contact was tried first: the site's first box then fetched through its own mates, and pages crossed a
thin uplink twice.

**Test.** `TestSnapshotsThatAreHardToGet` in `internal/ledger`, two of whose scenarios fail without the fix. At a page a
second, three boxes now have 197 pages in 202 to 218 s.

**Cost.** On a thin uplink, up to a tenth more pages cross it. A slow box dials a voter, ever less often. At 0.25 Mbit/s the
first window times out, and site-mates then fetch for themselves: three boxes finished, in three times the least time.

**Attack.** An independent check saw the test fail with a fixed window and timeout, and again with no trials of another source. At 1 Mbit/s, two real boxes of one site had 159 pages in 211 s, and refused none of 206 reads meanwhile.
It found a sibling ([thinning-link-wastes-a-snapshot](thinning-link-wastes-a-snapshot.md)): a timeout does not shrink the window. When their link fell from 12 to 0.4 Mbit/s, they gained 26 pages in 240 s, twice, where it carries 91. On a link that thin from the start they gained 55.
A stolen source was tried only by reading.
