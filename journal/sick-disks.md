# A sick disk condemns a copy, and never the box

**The problem.** An independent check found that only EIO and ENOENT condemned a floor copy. With any other error the
copy went on counting, `fsck` stopped and the box could not restart. On a file system that was really full, a box
stopped following the ledger and went on serving old objects, ready, with demand copies still on its disk.

## Which errors

A list of bad errors is always one short, so the list is now of the harmless ones: those of a process that has run out
of descriptors or memory. That makes a new danger. A wrong `chown`, pushed to every box, would condemn all three copies
of everything and leave nothing to repair from. So an error condemns a copy only until it is next read whole, and only
wrong bytes condemn it for good. For the same reason a ledger that is *forbidden* stops the start, while one that is
*damaged* is set aside.

## Room for the ledger

| option | |
| --- | --- |
| A ballast file, deleted when the disk fills | Costs every box its size for ever, and a stranger who is still writing takes the room at once. Not built. |
| Follow the ledger in memory alone | The box could go on serving, but its memory would grow without bound. Not built. |
| **Shrink the budget to the file system, every second** | Demand copies are the ballast, and earn their keep meanwhile. |

When that is not enough, the box knows of entries that it lacks. It is not cut off, so marking its answers stale would
break the ten seconds in which a version must be visible. It refuses instead.

## A flapping site, copied twice

`TestAFlappingSiteIsCopiedOnceAndNotEachTime` failed 3 times in 480
(`go test ./internal/custody/repair -run FlappingSite -count 480`). The guess was that the large side forgot the site's
relapses. It was the *small* side that copied, in the second outage. During the first heal it met the stand-ins, which
then let their copies go. A box asks after nobody with whom it shares nothing, so those counted for ever as sites that
answer, and the cut-off box did not think itself outnumbered. Only fellows that are being watched count now.
`TestFormerFellowsDoNotHideACutFromItsSmallSide` failed 10 times in 10 before that. The flapping test then passed 960
of 960.

## Checks

`go test ./lab/e2e/disks` fills and aborts a real ext4. Its five tests all failed before these changes.
`go run ./lab/sim/soak -disks` then failed 12 seeds in 100: a demand copy that was dropped while the disk was read-only
stayed there, outside the budget. One more in 300 left a staged file in the same way. Both are now tried again.

On Go's own scheduler the simulation also passed the budget: a file whose size could not be read at a start was charged
nothing. It is now charged its version's size, once its record is found.

Not covered: a rotten key or certificate in the credentials still stops the box, which must then join again.

## The details, as built in 0.4.0

### A full disk

A voter that meets an error of its disk stops voting, and sits again from memory as soon as it can rewrite its seat's file. If its file system has `fallocate`, it sets room aside for some hundreds of erasures, or some hours of ticks.

| what is wrong | what the box does |
| --- | --- |
| A floor file is missing or unreadable. | The copy is made again. If the file later hashes right, it counts again. |
| Every copy of a version is corrupt, or has a bad sector. | Holders make a good one from each other's good chunks, and the trusted holders'. |
| A read hangs for 5 s, or a write for 20 s. | Readers are served from other boxes. It accounts for no copy, and so is replaced like a silent box. |
| The file system has less room than `--disk-mb`. | The budget shrinks, to leave room for the ledger. If half of the voters have none, writes are refused, but versions can still be erased. |
| The ledger can't be written. | It answers reads with 503, and still vouches for its copies. It can start on a full disk, but not a read-only one. |
| The data directory is unmounted. | It takes no copy, and writes nothing to the bare mount point. |
| A folder is damaged at a start. | It is renamed to `NAME.damaged-…`. The copies that can still be listed move to a new one, and the rest are made again. A wrong permission stops the start instead. [The ledger's files](../docs/design/catalogue.md#damage) have rules of their own. |
