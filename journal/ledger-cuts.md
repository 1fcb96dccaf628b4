# The ledger in a cut, and after it

## The problem

Three things showed at eae78ba.

- **Simulation seed 9810593.** A box with an empty disk was still refusing reads when it could have caught up. Every
  goroutine that was told "only a snapshot will do" queued for one flag, each holding the box that had told it. By the
  time that its turn came that box was paused or cut off, and it was waited for all the same.
- **Every box took its own snapshot from a trusted box,** and threw away what it had at the first timeout. After a cut
  of 20 minutes at the target, that is 339 boxes wanting 85 MB each from five to ten.
- **The tree went by sites' names, and every box searched.** A cut takes a neighbourhood, so it broke nearly every link
  between the sites behind it. Each box there then polled across the cut two or three times a second.

## Snapshots

| option | |
| --- | --- |
| Keep a log as long as the catalogue. | It only moves the line: empty disks and longer cuts still need snapshots. Not built. |
| Every box cuts the same snapshot at agreed positions, and the log carries its digest. | No trusted box is needed at the time. But every box pays for an export, or pins its file, every few minutes, for a rare event. Not built. |
| **Pages known by their hashes, fetched through the tree, and kept on the way.** | Chosen. |

One goroutine fetches, and those who learn that a snapshot is needed only say so. A source is chosen for each page, when
it is wanted, from the boxes that have just answered a poll.

`go test ./internal/ledger -run TestSnapshots -v`, in simulated time, with a catalogue of 21 MB:

| between sites | before | now |
| --- | --- | --- |
| a site of three boxes | 63 MB | 21 MB |
| a box that restarts part of the way through | 34 MB | 21 MB |
| two sources paused, each after 55 pages | 48 MB, in 10.4 s | 21 MB, in 9.4 s |
| two sources paused before they gave anything | not within 5 s | 21 MB, in 3.5 s |

In `go run ./lab/scale -boxes 300 -scenario long-cut -fault 3m -short-log` (one run, with a small catalogue), all 33
cut-off boxes took a snapshot, and none was behind 5 s after the heal. No catalogue of 85 MB has crossed a slow link
yet.

Two wrong guesses:

- The first draft tried every box upstream as a source. Behind a cut each took 2 s to prove dead, and reads were held
  meanwhile for a snapshot that nobody could make. An existing test caught that.
- The second listed its sources once for each page, so the second of two paused boxes was waited for too. That is the
  seed's bug in small, and its new test caught it.

An independent check then found that any box could stall any other's snapshot. Those who asked for the same page shared
one transfer, and so shared its failure, and a stolen box could word a question to fail. Now they share only a success.
One asker has a bounded share of the transfers, and can't have a new snapshot cut more than once a minute.

## The tree

No box knows where any other is, only its own round trips. So the tiers are dealt by hash, and each outer site follows
the nearest inner one. On a grid of 500 sites, 176 follow a site outside their own block of 40
(`go test ./internal/ledger/follow -run Neighbourhood -v`). Chance would make that about 460.

Where all traffic goes through one exchange, one site is nearest to all. A parent therefore tells its 26th child to look
elsewhere. A tree in which each site follows the nearest of *all* those before it would cut fewer links, but is about
twice as deep, which every 404 would pay for. That was reasoned about, and not built.

## Who searches

A cut parts boxes into sides, and a box that reaches its parent is on its parent's side. So a search by the child finds
nothing that the parent's would not. Only the box below a break searches now. It knows whom to ask, too: the promise of
visibility is about the publisher's box, which is trusted, and those are few. Before, it asked boxes at random.

| polls into a cut in 30 s, with no help from the mesh | before | now |
| --- | --: | --: |
| a site's first box | 150 | 130 to 136 |
| another of its boxes | 69 to 89 | 5 |
| all six caught up after the heal, from 3,000 entries behind | 0.19 s | 0.41 s |

That is `TestBehindACutOnlyASitesFirstBoxLooksForTheHeal`, which now falls only 500 behind, to save time. It loses polls
without the network's knowing. A real mesh marks silent sites as suspects, and the prober passes over them. The heal is
a little slower, since one box watches for it where six did.

A lost box still tries one stranger a round, if it is no suspect. Without that, two far sites on one side with no
trusted box would never exchange announcements.

The first draft had a site's first box ask its site-mates only when it had lost its parent.
`TestAfterAHealAStuckPullDoesNotKeepABoxBehindItsSiteMates` then failed now and again, so it asks them whenever a
renewal is overdue.

## An order just after a heal

In `lab/faults/check -seed 5208 -packets stock -loss-pct 0.5 -jitter 5ms`, `tidewater retain` was once refused as "out
of touch with the leader". The test gives that order as each storm begins. A storm ends with a heal, one publish at any
box, and `/readyz` at every box. But a box stays ready behind a cut, so all of that can be over in a moment, before the
first box has heard from the leader again. A publish waited 4 s for that, and an order or a deploy did not wait at all.
They now share `AwaitFresh`.

That is from reading the code: the seed passed when it was run again on the old build, since it fixes the faults and not
their timing. `TestAnOrderThatComesJustAfterAHealWaitsForTheBoxToCatchUp` gets the same refusal from the old build.

## A date from the last leader

Simulation seed 7201188 had a box sure of a date that was 30 s old. A new leader's `OpLead` puts the date in doubt, but
Raft's own empty entry comes before it, and a lease can be confirmed on that. The doubt now begins with the term.
