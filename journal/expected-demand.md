# Expected demand

**Problem.** In a cut, a stadium served its new evacuation page with a 503 for the floor plan, and a metered venue served the old page. A replay that was warmed by hand shrank from 15 MB to 320 KB under other traffic.

| option | outcome |
| --- | --- |
| Extra floor copies | Not built. That is configured placement, and the ledger would record every tile at every site. |
| Feigned reads in the forecast | Not built. The forecast would learn that they never come true. |
| A holder with its own stand-ins, borrowing, audits and two kinds of message | Built once, in [large-files.patch](large-files.patch): 1,800 lines, and a fourth repair loop. |
| **Leases in placement's table, renewed by a survey** | Chosen. About 900 lines, no new message and no new entry. |

A piece falls to its lead, which is where its reads go anyway. A survey walks the prefixes, leases this box's pieces and queues what it lacks. A lease that a whole survey passes over lapses.
So a withdrawal, a new version, a joining box and a dead one all come down to the same walk, and nothing is taken back by name. A publish has its own name surveyed at once.

How much a site has rides on each box's account of its health, which `status` and the console already gather. A site is whole only if the boxes that answer
agree, by a hash, that they are the ones who share it out.

**What the simpler design gives up.** A box that leads more than seven eighths of its room holds no more, where the first build passed the rest to a site-mate.
Hashing is by 4 MiB, so that matters only where a site expects a few dozen such stripes: of 48 MB on two disks of 40, one was dealt 35.7. It is reported as `no room`, and never as whole.
[An independent check](audits/expect-packs-and-write-offs.md) added a scrub, and ten minutes in which a stand-in keeps its copies.

**A wrong guess.** The first build gave an expected piece a worth of 1, "a slow read for each byte", which no forecast was to reach. A small object that is all that a box reads bids 2.6.

## A box that can't write, and rot before a wait

Such a box kept its part, so its site was never whole. It now tells its site-mates every 5 s, and they stand in as for a silent box. It keeps trying for its own part, so it needs no rule for coming back.
For the site-mates to ask would cost a healthy stadium a question for each pair of boxes.

A second `--wait` believed the last hash, which could be a day old. It now raises a number in the expectation, and a box's part is not whole until it has been hashed under that number.
That goes by the ledger, so a wait for 500 sites costs one entry.
