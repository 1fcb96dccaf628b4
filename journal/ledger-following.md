# Following, and knowing that you are up to date

*The shape of the tree, the search behind a cut and the pace of polls have since changed: see
[ledger-cuts](ledger-cuts.md) and [ledger-batches](ledger-batches.md).*

## The problem

Every box needs every entry within a second. Bytes between sites are dear, the voters' load must not grow with the
network, and any box on the way may be dead, paused or stolen. A box must also know when it *can't* be sure, without
trusting anyone's wall clock.

## Options for spreading entries

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Every box a Raft learner. | The leader sends 4,000 copies, and nothing spreads without it. |
| Gossip. | Each entry crosses each uplink several times, or costs an extra round trip to ask for it. |
| Push down a tree, and poll beside it for freshness. | Two mechanisms. Each hop's polling also adds up to its period to the age, which at five hops leaves no lease for an election. |
| **One waiting poll for each box, with a scout for when it fails.** | Chosen. |

A waiting poll is a subscription, a push, flow control and a round trip all at once. The child picks its parent, so no
box keeps state about another, and a slow child just gets larger batches. It costs up to one more round trip a hop, when
entries come while the poll is on its way back.

## Freshness

The parent says: "I was complete as of *x* ms after your poll arrived", where *x* may be negative. The child adds that
to the time when it *sent* the poll. That can only err towards old, and passing it round in a circle never renews it.
Since the parent answers as soon as its own moment moves, the age grows by link delays only, and not by a period for
each hop.

The lease is 7 s, so that an election doesn't show. But a box paused for 3 s would then wake up "fresh", and serve an
old version. So a box also takes its own pulse twice a second, and the fast path of `Fresh` holds only for 1.5 s after
the last one.

## Measurements

All in simulated time, so they leave out CPU and queues. Round trips are 5 to 80 ms.

150 boxes in 30 sites, 300 publishes (`go test ./internal/ledger -run AtScale -sites 30 -v`), from the acknowledgement
until the last healthy box has the record:

| | p50 | p99 | max |
| --- | --- | --- | --- |
| no faults | 30 ms | 50 ms | 70 ms |
| 7 boxes killed or paused along the way | 30 ms | 60 ms | 1.49 s |

No healthy box went stale. Idle, that network sent 52 messages a second between sites, not counting answers. The shape
of the tree at 4,000 boxes is checked by a test (five hops, 50 children at most), but no network of that size has been
run here.

## What the tests changed

- **A side of a cut took 9.3 s to converge**, with all voters dead and the newest version only in the publisher's site:
  within the 10 s promised, but with no slack. A site's first box tried each of its eight upstream boxes for a second
  before it counted itself lost and asked strangers. Now it asks strangers as soon as its first choice has failed and a
  beat is overdue, and skips boxes that the mesh already suspects: 4.1 s. Counting a beat as overdue at 1.75 s instead
  of 2.5 s gave 1.8 s. (One run each. The scout's choices are random.)
- **A paused parent** held its children up for 1.86 s, and 1.26 s after that same change. This is the worst case in the
  table above, and has [since been cut to 0.2 s](#a-relay-that-is-paused).
- **A parent that lies**, with "nothing new, and I am fresh", delayed one publish by 2.2 s. It was then shunned, and
  later ones came at once.
- On reading it over: a worried box asked the leader directly, so one slow election would have brought 4,000 handshakes
  to one box. It now does so only over a connection that is already open.
- The race detector crashed under `synctest` when many goroutines waited on `time.After` with a negative duration. Not
  waiting at all in that case ended it.

On real processes (`tidewater dev --sites 7 --boxes 2`), we stopped each of four whole sites with SIGSTOP, the leader's
among them, published, and resumed it 3 s later. The first read there gave the new version each time, unmarked, after 19
to 148 ms.

## A relay that is paused

A new version should be everywhere in 1 s. Without faults it took 0.1 s, and in the lab's ebb and storm 1.3 to 2.1 s at
p99. The probes showed who was late: the site-mate of a paused box, or, when a voter was paused, all the sites that
followed it. A killed parent breaks its connection, but a paused one is just a parent with no news, until a beat is
overdue at 1.75 s.

| option | |
| --- | --- |
| Faster beats, or pings. | Five times the idle cost, which is mostly beats already. |
| Two parents. | Every entry crosses every uplink twice. |
| A second waiting poll, for positions only. | The mesh pings a connection that has a silent call on it, so it is not free when idle. |
| **Lookouts, who send a notice of a few bytes only when there is a record.** | Chosen, and the only one built. |

From the acknowledgement to the last box, with each relay paused in turn
(`go test ./internal/ledger -run StoppedRelay -v`, simulated time), the worst case went from 1.4–1.8 s to 0.14–0.18 s.
On real processes, one run each on a busy machine:

| `visible_ms`, p99 | before | one lookout | two, and the probe corrected |
| --- | --: | --: | --: |
| `generate ebb --boxes 48 --seed 904 --shrink 4 --warmup 20s --duration 55s` | 1,277 | 857 | 196 |
| `generate storm --boxes 40 --seed 1` | 999 | 663 | 202 |

- **One lookout was not enough.** In ebb, a voter was paused, and 1.8 s later a site's first box. Its site-mate was
  late; that voter was probably its lookout, and nobody calls a lookout, so nothing had noticed. Staged in the
  simulation, that fails with one and passes with two. The first form of that test passed with one too, because lookouts
  from the network's first seconds were still sending.
- **The 663 ms was the lab's mistake.** Three probes waited out an election and committed out of order. The last to be
  sent got version 6859, and an earlier one 6861. Every box served 6861 at once, and the lab went on waiting for "a
  later probe". It now accepts a later version too.

Bytes between sites were 444 MB before and 431 after in ebb, and 3,025 and 3,037 in storm. Idle, on
`dev --sites 7 --boxes 2 --empty` for 90 s, a box took 0.22% of a core before and 0.21% after, and the network sent 905
and 917 bytes a second between sites.

## Signatures

The first draft had each voter sign with its own key, with a cache of certificates on every box, and a way to fetch
them. Trusted boxes already share the authority's key, so a head carries 64 bytes of signature and nothing else, and all
of that went. A box polls at most every 25 ms, which caps it at 40 checks a second under any load.

## The details, as built in 0.4.0

If nobody above a site answers, it asks each trusted box once, and so gets all that was published on its side of a cut.

Under load a parent gathers entries for up to 550 ms. It sends at once what is awaited or [ordered](../docs/design/orders.md) below it.
