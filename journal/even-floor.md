# A share of every disk

**The problem.** On a scale model of two days, the floor filled the small disks to 100% while the large ones were at
37%, and left no room for demand copies. Every box was in the same number of trios, so nearly every trio had a small
disk in it, and no price on fullness could choose one that hadn't.

## First holders

`go test ./internal/custody/rules -run '^$' -bench Fill -benchtime 1x` publishes objects of 100 KB at the median and up
to 50 MB, from one office, until an even floor would take 33% of every disk. *Patchy* disks differ a hundredfold.
*Depots* are sites of two boxes, each with 100 times a station's disk. Each cell is the median and the fullest disk, and
then the trios.

| | 400 alike | 400 patchy | 60, with 3 depots | 60, with 2 depots |
| --- | --- | --- | --- | --- |
| As it was (without its lean toward readers) | 33%, 39%; 1,200 | 48%, 67%; 628 | 100%, 100%; 122 | 100%, 100%; 221 |
| The old ring, with the new choice | 33%, 38%; 1,194 | 48%, 67%; 894 | 100%, 100%; 110 | 100%, 100%; 113 |
| A weighted ring, blind to fill | 33%, 53%; 1,194 | 35%, 350%; 1,280 | 112%, 271%; 124 | 90%, 153%; 106 |
| No family: the three emptiest | 33%, 36%; 92,697 | 33%, 34%; 67,753 | 33%, 33%; 109 | 33%, 33%; 10,440 |
| **A weighted ring, with bounded loads** | 33%, 38%; 1,194 | 34%, 40%; 1,280 | 35%, 36%; 124 | 35%, 35%; 106 |

Both halves are needed: weights make the right trios exist, and the bound keeps a clip off a small disk. With two
depots, three sites for every version would put a third of all copies on the stations, so there a site may hold two.

A bound from above alone left a box that is in few trios a quarter short, since its partners were always at their
bounds. Preferring short boxes only among equals still failed `TestLargeObjectsLevelTheDisks` 2 times in 5. So a short
box now outweighs a partner that is slightly over, and that test passed 64 of 64.

The lean toward readers and toward large sites has gone, and the price on crowding with it: a copy is charged its
blocks. Getting bytes near readers is placement's work. What the lean was worth to a cold start was not measured again
here.

On real processes, with
`tidewater-lab generate patchwork --clean-links --objects 5000 --duration 60s --rate 100 --shrink 10` (64 boxes, disks
from 11 MB, objects up to 5 MB), the old build ended with 38 of the 52 reading boxes at 94% or more and most depots at
25%. This one ended with all between 17% and 52%, half of them between 41% and 48%, in 161 trios. The preload took 9.0 s
before, and 8.3 to 9.2 s now (19.7 s once, beside the fault check). Just after it, the fullest small disk was at 58 to
80% in three runs, where 39% was even: hundreds of publishes at once can't see each other's bytes, and one clip is
nearly half of such a disk.

## Boxes that join

A giver never learns how full others are. It offers a copy with a ceiling, and the heir refuses or takes it.
`-bench Growth` publishes before some boxes have joined, and then moves copies until none can be. The disks end between
these fills:

| | none join | 5% join | half join |
| --- | --- | --- | --- |
| 400 alike | 31-38%; nothing moved | 25-38%; 4% moved; 1,185 trios | 27-43%; 56% moved; 1,369 trios |
| 400 patchy | 19-40%; 0.01% moved | 25-42%; 4% moved; 1,259 trios | 2-50%; 55% moved; 1,232 trios |
| 60, with 3 depots | 31-36%; nothing moved | 27-36%; 0.5% moved; 128 trios | 28-38%; 47% moved; 139 trios |

Heirs from the family alone left a box empty and another at 55% when the depots' network doubled. Offering every copy to
four outsiders as well wore the family down: 2,097 trios after 5% had joined. So only a copy whose trio has left the
family is offered to outsiders.

Still short: when a patchy network doubles at once, a few small boxes end at 50%, or nearly empty until publishes find
them.

On the real code, six boxes that became ten moved far more copies than they had to, and about one run in fifty of
`TestBoxesThatJoinTakeTheirShareAndThenNothingMoves` left a box over half full, where 39% is even. The first givers
filled whichever newcomers they tried first, and went far below the level themselves. So the ceiling now rises over a
few laps.

| the ceiling after a change of roster | runs | copies moved, where 156 make all even | the fullest box |
| --- | --- | --- | --- |
| whole at once | 40 | 164 to 213 | 42 to 50% |
| half, then whole | 40 | 157 to 181 | 43 to 51% |
| **a quarter more in each lap** | 120 | 141 to 161 | 42 to 49% |

That costs a minute and a half. The test's bound on moves is back at 1.25 times those needed.

## Room set aside

An even share turned out to be the wrong aim. Where a few large disks hold most of the room, it still takes two fifths
or more of every small one, whose readers need it far more: [the figures](second-day.md#what-real-processes-changed).
So each disk first sets aside a fifth of the mean disk, or seven eighths of itself if that is less, and the floor is
levelled over the rest. Where disks are alike, nothing changes. The tables above are from before this; the same commands
now give, where an even share is 33%:

| | 400 alike | 400 patchy | 60, with 3 depots | 60, with 2 depots |
| --- | --- | --- | --- | --- |
| median and fullest disk; copysets | 33%, 38%; 1,194 | 22%, 41%; 1,348 | 5%, 38%; 127 | 5%, 40%; 109 |
| fullest, after half the boxes have joined | 41% | 44% | 39% | |

The cost is that more of the floor lies in a few sites. A town that is cut off from all of those keeps its demand
copies, but fewer floor copies. Durability is as it was. **It is not a cure:** a later run left one of the first six
boxes at 51%, where the test allows 50. That box is a giver, so our guess is that all the boxes to which it may offer
copies were already at its ceiling.

## How near is level

A box took copies until it was four fifths as full as their giver. In the limited family a giver reaches only a few
boxes, so that gap was what remained: after six boxes became ten, where 39% is even, the fullest was over 50% in 2 runs
of 180, and the join test failed. Publishes leave a ratio of 0.87, so there was room to narrow it. At 0.85 the fullest
in 600 runs was 48%. A network that doubles moves 46 to 60% of its floor, where it moved 44 to 56%, and a steady one
still next to nothing.

## The details, as built in 0.4.0

Every disk first sets aside the same room for demand copies: a fifth of the mean disk, or seven eighths of its own if that is less. Each box's share of the
floor is in proportion to what remains. A publish prefers boxes that are under their share, and then its own site. As boxes join and leave, a steward moves copies from
the fullest disks to emptier ones.
