# What the second run of 4,000 boxes broke

[That run](where-the-time-goes.md#the-second-table-7ba041e7) left three findings untraced. It kept no logs, so each is traced from its records of files, probes and links.

## A wiped box's versions had two copies for 220 s
`station80-0` was killed at 134 s, wiped, started at 170 s, and cut off from 180 to 255 s. Its site's link of 25 Mbit/s was full of riders' reads.

- Until the heal it counted as silent, in an outage. Copysets that are still in two sites then get stand-ins at 25 a second for the whole network, by design. Of the versions with one holder behind the cut, over 70% never got one.
- Once it was back it was their only repair, and took until 375 s over 29 MB. A holder gave a copyset up only below 16 kB/s.

Now a holder that lacks most of a short copyset gives it up after 15 s below 1.5 MB/s, and ends its transfers. In simulated time, 31 MB behind 200 kB/s have their floor within 60 s, where the link needs 157.

| option | verdict |
| --- | --- |
| Give up whatever won't be done in a minute. | Every large disk would be copied twice, on any link. |
| Give up whatever is slow. | Tried. Where the thin link was the sources', two successors shared it: 29 MB crossed for 10, and nothing was whole in time. |
| **Give up only if sources in three sites are all slow.** | Chosen at first. A box with only one short copyset still waited for its link, and three slow sources made it give up in vain. |
| **Try the link,** with 3 s of filler from other sites. | Replaced that. It is thin unless it brings three times what the refill does. The count of sites is left for when no other site can be asked, as beside 0.3.0. To pull a real version instead would need one of the right size, whose nearest copy is in the right site. |
| Give up a copyset that lacks one version. | In an overload every late publish would move a whole copyset. So it must lack half, and the work at most doubles. |

## An old version, 11.1 s after the acknowledgement
`station243-0` had the record: 10 s earlier it had served a later one. The publish had taken 11 s, because its holders were starved. Four boxes had copies, on machines that lost 23 to 68% of their time,
and they missed 11 of the lab's own 12 polls from 225 to 240 s. So the read fell back on the version before, which is always marked stale. That is promise 4's limits 2 and 4.
The lab's checker knows of kills, pauses and cuts, and not of a starved machine, and stays so. The read's own row was not kept, so the mark is inferred from the code.

## The last read of one version timed out
The version was safe, on three boxes in three sites within 0.2 s. The reader, `station241-0`, had stood at one position of the ledger from 275 s to past 386 s, and the version came at 382 s.
Its site's link ran at 20 to 25 Mbit/s inward from 190 s to the end of the record, at 437 s, though the load had ended and its boxes were asking for few chunks. Repair was under 1 MB of that.
Each of its six boxes had about a hundred suspects. **Not mended:** nothing keeps a share of a full inward link for the ledger, and what still filled it is not known.
