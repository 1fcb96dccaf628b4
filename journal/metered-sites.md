# Metered and thin uplinks

A venue on LTE paid for the whole network: floor copies, other sites' reads, gossip, prefetches and spliced connections.
The aim was under 5 MB for 1 GB that is published and read elsewhere.

## Options

| option | outcome |
| --- | --- |
| Have a metered box stand aside, as a stopping one does | Not built. Its own site-mates and riders would pass it over too, and only connected boxes would know. |
| Treat it as draining | Not built. It could then never complete a floor, and a small network would refuse publishes. |
| A higher price for its bytes in placement | Not built. A price only lowers the waste, and custody has none. |
| **The roster says so, and other sites see it as slow** | Chosen. Every chooser of a source, parent, saver or host already passes over a slow box. |

Three things needed more than that. Custody keeps metered boxes out of the family of copysets, and the leader sheds their copies. Placement guesses nothing
there. Gossip doesn't cross the uplink either way. The settings are one of the ledger's ordinary settings, changed by compare-and-swap, so no entry's effect is new.

## Figures

Counted by the packet links, headers included, both ways. One run each, on three cores, by `go test -v ./lab/e2e/uplinks`.
In these runs the count included 1 MB that the venue's own riders read, for which 1.15 MB was taken off.

| published and read elsewhere | the venue's cost |
| --- | --- |
| 1 GB (`-objects 200 -object-kb 5000`), among four routed sites | 0.30 MB in 74 s |
| 600 MB, with two more sites behind NAT, as in the rows below | 0.19 MB in 91 s |
| 30 MB, unmetered | 63 MB |
| 30 MB, metered, with open splices left where they were | 26.7 MB |
| 30 MB, metered | 0.02 MB |

The wrong guess was that choosing no metered home was enough. Connections that were open already had to be moved too.
A metered box could also be a control in another's trial for slowness, whose probes carry up to 256 KiB. It no longer is.
The cost of measuring round trips grows with the number of sites, and was not measured in a large network.

## An uplink's speed

It is a ceiling on the pacer's estimate, which also prices copies and sizes the trees of standing orders. It doesn't replace the estimate, since LTE is often slower than it was sold as.

| 4 MB from a near site, with `--uplink-mbit 8` | took |
| --- | --- |
| the ceiling alone | 1.8 s, since the pacer forgot its timetable whenever nothing was in flight |
| with the timetable kept | 3.2 s, which is the pacer's usual 1.25 times the estimate |
