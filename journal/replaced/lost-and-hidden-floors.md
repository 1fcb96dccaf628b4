# Copies that nobody knew of

*The search behind a cut has since been
[replaced by one that works at every size](../old-or-wait.md#one-search-at-every-size).*

Two gaps, each of which left a good copy unused. The options that were not chosen were only reasoned about.

## A moved copy, behind a cut

A record names three first holders, and three registrars hear of later ones. If a tenth of the network is cut off, all
six are on the other side about half of the time. A reader then asked its 64 nearest boxes, and no more.

| option | |
| --- | --- |
| Ask everyone. | A flood, at the moment when most reads are failing. |
| Put moves in the ledger. | Every box would hear of every move, and custody would need a leader. |
| Have holders register further down the rendezvous order when their registrars fall silent. | Nothing is found until they notice, and the reader must walk the same list through the silence. |
| **Two clerks in each site.** | Chosen. Cuts take whole sites, so a copy is never parted from them, and telling them costs no byte between sites. A search then costs two questions for a site of any size. |

Clerks are asked only if two of the registrars have not just been heard, so the large side of a cut seldom asks them. A
search asks at most 64 sites, which with the nearest boxes is 192 questions, and 16 more to boxes that those point to.
It passes over sites that were silent in the last 8 s, so in a network of 500 sites it takes several searches to reach
the far end; that was not measured. `TestACopyThatMovedFarAwayIsFoundBehindACut` (104 boxes, in memory) fails without
the clerks. We first wrote it for the simulation, where 72 boxes took 145 s, and didn't keep that.

## No floor copy left

Repair was started by a holder, so with all three gone, a version lived only as long as some demand copy did. The box
with that copy can't tell: its reads are hits.

| option | |
| --- | --- |
| Act when another box's search ends at a demand copy. | Free, but blind if only that box has readers. |
| Let a wiped box look for what it should have. | It knows only where copies began, and a dead box looks for nothing. |
| Ask before each dissolve. | It would make the cheapest decision of placement wait on the network. |
| **Patrol.** | Chosen. One message a second at most, about many versions, and none from a box with no demand copy. |

The first patrol kept a record for every demand copy, and a box in a large run has 25,000 of those. A lap now takes
2,048, in turn. On such a box a whole round may take hours, so there a rescue needs a copy that stays in demand.

The danger is a cut, in which every holder of most things is silent. So silence counts only after 90 s, and never on the
small side. With that rule taken out, the two boxes of `TestTheSmallSideOfACutRescuesNothing` rescued 14 and 11
versions: all that they had. That test then failed by itself, in a run where the cut-off site happened to hold no floor
copy: a box judged whether it was outnumbered by its fellows, and had none. It now also tries eight boxes in other sites
just before it acts.

The rescuer doesn't promote its own copy, or a popular version would get a floor copy on every box at once. It asks the
first of the first holders that answers, as all its rivals do. It also tells that box who was silent, so that the two
floors meet, and shrink to one, if they come back.
