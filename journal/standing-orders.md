# Standing orders

On [a match night](live-workloads.md) the p99 was near nginx's, and one read in twenty was stale: readers came before
the ledger's batch, and so before the prefetch that it set off. [The design](../docs/design/orders.md) sends the bytes
during the publish, and the news at once.

**The p99 is now 0.083 to 0.097 of nginx's.** Four targets are narrowly missed: 0.1 with HTTP/2 riders, 1.05 times the
bytes, under 0.5% stale on one seed, and 300 ms from a venue's publish to its being served.

## The runs

`d1eb6364` and the caches, then `9384404d`, alternately on a quiet 32-core AMD EPYC. Each of the first had 8 cores, and each of the second 16.
The runs are shorter and smaller than the default, which was not run.

    tidewater-lab generate match-night --seed SEED --boxes 24 --objects 500 --warmup 45s --duration 35s --out W
    tidewater-lab run W --system SYSTEM --riders RIDERS --out RUN

| seeds 31, 32, 33 | p99 wait, ms | worst site's | MB between sites | stale, % |
| --- | --- | --- | --- | --- |
| nginx | 58.5, 53.8, 52.9 | 154, 86, 104 | 979, 985, 957 | 0 |
| Varnish | 55.2, 49.3, 50.8 | 108, 72, 99 | 978, 984, 956 | 0 |
| before | 61.0, 31.1, 35.8 | 153, 68, 94 | 1,135, 1,133, 1,107 | 5.6, 4.9, 5.4 |
| with orders | **4.9, 4.9, 5.1** | 5.6, 5.9, 5.7 | 1,054, 1,052, 1,016 | 0.54, 0.30, 0.47 |
| nginx, `h2` | 59.2, 54.3, 53.5 | 155, 92, 105 | 980, 985, 957 | 0 |
| with orders, `h2` | 5.9, 5.8, 6.0 | 6.4, 6.8, 6.8 | 1,048, 1,043, 1,015 | 0.51, 0.37, 0.45 |

The bytes include the keepers', which were not counted apart. Most of the slowest reads now stay inside their site.
Publishes were acknowledged in 222 to 417 ms at p99, and then visible everywhere in 63 to 84 ms at the median. The slow ones
are several renditions' segments, cut at one instant behind a venue's uplink. On `dev`'s links, a lone part of 100 KB is
served everywhere 193 ms after its publish began, at p99 (`go test ./lab/e2e/live -v -run Watched`).

The rest are single runs on four cores of a busy machine. A dash is a p99 that a lack of CPU spoilt (28 to 35 ms).

| `--seed 11 --boxes 18 --rate 500 --objects 500 --warmup 60s --duration 45s` | p99, ms | MB | stale, % |
| --- | --- | --- | --- |
| nginx | 63.3 | 798 | 0 |
| before | 34.2 | 942 | 4.6 |
| the first version of orders | 5.7 | 837 | 0.17 |
| a later one | - | 827 | 0.36 |
| that, with the news in batches | 7.0 | 832 | 5.3 |
| that, still guessing in live folders | - | 891 | 0.26 |
| that, with a floor that prefers only home | - | 852 | 0.12 |
| the streams' publisher killed for 15 s at the peak (live reads) | 7.4 | 853 | 0.35 |
| the hub's box, which publishes feeds, killed instead | 6.4 | 826 | 0.25 |

On `transit`, JSON feeds' p99 was 3.1 ms to nginx's 36.2, with 0.3% stale. `swing` took 1.02 times nginx's bytes. On `match`,
the flash crowd's clip crossed the median uplink 1.04 times, and the worst 1.44.

## At size

With one stream read at every site, the publisher handles 168 messages in 20 s among 60 sites, and 166 among 500. The
busiest box handles about 240 and 280 (`go test ./internal/placement/orders -v -run Busiest`).

    go run ./lab/scale -scenario live -boxes 1000 -against 250 -readers 3 -reads 1

In the calm, four times the boxes give a reading box 1.22 times the work, and a trusted one 1.16. **The command failed its
limit of 1.5** once the publisher and a twentieth of the boxes have been killed: the worst group grows by 1.69, and on an earlier
commit by 1.51. With no stream (`-scenario dead -fault 30s -after 20s`, a few commits later) the same three figures
are 1.40, 1.15 and 2.19. So the stream is not the cause, which was [the leader's handshakes and the keepers' surveys](work-that-grows.md). Both commands now pass.

## What was chosen

All but the last four are reasoned, and not measured.

| question | chosen | set aside |
| --- | --- | --- |
| Where does an order go? | To a parent, which has its own. | To the publisher, which plans the tree: 500 sites' renewals would fall on one trusted box. |
| How does a site find a parent? | Registrars, which only introduce. | Relays chosen by hash, as in Scribe: a stolen box could make a thin site carry every stream. |
| How is the publisher known? | Four bytes of the upload's id. | A field in every record. |
| What is a series? | A folder's new names. | A pattern of names: random names have none. So renditions that share a folder are all sent. |
| What vouches for the bytes? | The intent that holders already get. | Trusting the parent, which lets one box fill its subtree with junk. |
| Where do they wait? | In memory, bounded. They count toward the disk once kept. | On the disk: a refused publish would evict copies. |
| When do they leave? | Once the body has ended. | As it comes: nothing can be signed yet. |
| How many children? | By the ratio of the box's link to theirs. | What it feeds in 40 ms: from a 100 Mbit/s venue a segment's median publish took 258 ms, against 201. |
| How fast is a link? | Its best transfers, fading slowly. | Its latest: a gigabit hub measured 165 Mbit/s, and hung below a 100 Mbit/s site. |
| When is the seal sent? | With the bytes, up to 768 KiB. | After their receipts: from a publish's start to its being served took a median of 204 ms, against 133. |
| How slow a series? | 40 s between versions. | Two minutes: on `swing`, 20 boxes kept 500 orders for 7 MB. |

Two ways of mending failed `TestATreeMendsWhenItsInnerBoxesFail` now and then. Leaving a parent before finding another
left boxes with none. Shunning only the parent sent a box back to the relay that had starved that parent.

## The details, as built in 0.4.0

An order is for a *series*: the rewrites of one name, or the new names of one folder, at one publishing box. Versions of over 4 MiB, and a release's
files, are not ordered. An order is placed where reads have paid for it, and its next version has a 30% chance of being read.

Orders form a tree from the publisher, which enters each site once. A box takes as many children as its link feeds well, so thin sites end as leaves.

Each chunk is checked at every hop against the publisher's signed intent. It then waits in memory, where no read can find it, for up to 5 s, until its
record commits. So a box may be sent the bytes of a publish that is then refused, but never serves them.

A box leaves a parent that withholds bytes.
