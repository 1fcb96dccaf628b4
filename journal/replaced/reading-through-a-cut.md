# Reading through a cut

*The rules below have since been [rebuilt as one](../old-or-wait.md). The scenarios that they answer are still its tests.*

## Which version
A box can know of a version whose bytes it can't reach. It then serves the newest one that it can, marked stale. Three
things were less obvious.

**Falling back must follow the records' own links.** "The newest older version" is wrong when one in between has been
released: the client may have seen it. Each record names its predecessor, and the search stops at a gap. An independent
check then found the same hole from the other side, with no fault at all: holders hear of a release before a far box
does, which took "not here" for "out of reach" and served the version before.

**Headers can't be taken back.** A site may have the start of a new clip and not the rest. So before starting on a
version that has a predecessor, the box asks whether it can finish. It asks only if it suspects a cut or the old version
is whole in the site. At first it asked and then fetched, so a republished clip took two round trips; now it does both
at once.

**Slow is not unreachable.** Falling back on a timeout would break the 10 s promise on a congested link. A holder counts
as out of reach only after a second in which it sent nothing at all.

## Refuse, or wait
When nothing can be served, a prompt 503 lets a client try elsewhere, and is what we promise. But nginx and Varnish hold
such a read until the cut heals, and in the lab a refusal is a failure while a 15 s wait is not. In a 56-box storm we
failed 32 reads of 102,568, and they failed none.

Neither is right for every client, so the client chooses, with `Prefer: wait=S` (RFC 7240). The lab's client sends it to
every system. The same storm then had no failed read. Those reads are no faster, and without the header they are still
refused.

## A name published a moment ago
A publish followed at once by a read at a far box gave 404 ten times in ten. That is allowed, but nobody retries a 404.
The first cure was to let a `GET` for an unknown name wait 200 ms for its record. That left `HEAD`, and the 7 s until a
cut-off box's lease runs out, in which it said 404 for names first published on the other side.

Those were the storm's failed reads. The lab had filed them under "no floor copy in reach", which was true, and sent us
looking for a fault in `Prefer: wait`. There was none: a 404 is final, so nothing waited. In a 48-box storm all 28
failures had that note, and all 28 were such 404s. The 120-box storm that failed 30 has 34 such reads in its workload.

| option | |
| --- | --- |
| A shorter lease. | Every election would mark all answers stale, and a window remains. |
| Say 503 once a beat is overdue. | Leaves the first 1.75 s of a cut, and the 200 ms stays a guess. |
| Wait for the next beat. | Exact and free, but a 404 takes up to a second. |
| Ask the leader. | A flood of 404s becomes a flood at one box. |
| **Wait for a beat newer than the read, and ask up the tree for an early one.** | Chosen, and the only one built. |

Requests merge at every box, which sends one each 50 ms at most. With 4,200 a second over 21 boxes, the voters exchanged
184 messages a second and the sites 138 more (`go test ./internal/ledger -run Flood -v`, simulated time). With 5 to
80 ms between sites, the slowest of 240 confirmations took 115 ms, so a true 404 is usually quicker than it was. A
`HEAD` now pays that too.

A box that can't confirm doesn't know, so it says 503, as it already did once its lease had run out, and under
`Prefer: wait` it holds the read. That goes for a name that really doesn't exist: the box can't tell the two apart. The
price is that during an election an unknown name may get 503. A deletion is served unconfirmed, like any old version,
since a cut-off box must go on answering with it.

`tidewater-lab generate storm --boxes 48 --seed 2 --shrink 4`, one run each on a busy machine: **28 of 119,728 reads
failed before, and none after.** Those reads wait for the heal. 832 MB crossed between sites before, and 819 MB after.
