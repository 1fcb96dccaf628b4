# Copysets: the leader names holders, and each holder fetches

**Problem.** Each version named its own holders, who chose a stand-in among themselves. A repaired copy was an entry on every box, so the network
made 50 a second. A holder kept about a kilobyte for each copy. Holders that heard different things chose differently, and with a third of
the links broken, 30 idle boxes copied and deleted for ever. Lineages, seconding and lots existed only because a holder might be stolen.

**Decision.** [The design](../docs/design/copysets.md). It replaces [named holders](named-holders.md). The rule for letting go is unchanged.

## Figures

Real processes on four shared cores, with data on tmpfs, one run each. "Before" was measured earlier, on six.

| | before | after |
| --- | --- | --- |
| a dead box's 53,000 copies of 500 bytes | 22 minutes | under 50 s from its death, grace included |
| 30 boxes, a third of the links broken | never at rest | at rest |
| 200 live parts a second, beside 112,000 copies | 95% of a core; live p99 303 ms | 47%; 35 ms. Beside 5,000 copies it was 36% |
| handshakes for a publish, at 50 and then 200 a second | 2.5 | 0.60 in the first 12 s, then 0.12 |

Other runs shared the cores with the last two, and the code had other changes too. No change was timed alone. A holder of a million copies was [measured later](work-that-grows.md#many-names).

## Options that were weighed, and not built

- **Choosing stand-ins as an entry is applied.** It saves a few bytes, but every later build would have to choose alike, floating point included.
- **One copyset for each trio.** Among five boxes that is a sixth of a disk, which a nearly full network can't place. Hence the limit of a thirty-second.
- **Copying first, and then recording a move.** The unnamed copy would be announced to every box, at each move.
- **Comparing digests between co-holders.** A box's own catalogue tells it what it lacks, so probes only ask whether it can still act on that.
- **Keeping the old repair until an upgrade ends.** That is two mechanisms for good, to cover some minutes.

## Wrong guesses

- A box that came back let its copies go before the leader had noticed, and then fetched them all again. A home box now waits.
- That a holder which passes its probes will get its copies. One behind a thin or broken link, or a liar, does not. Hence giving up, and complaints.
- With no leader, a stand-in at first checked only that a holder was silent. A stolen box then had 19 boxes copy one version.
- Preferring a new site before anything else filled the small disks when a large site died. It is now a price in fill.

## Costs

- Among four equal boxes, publishes stop at three quarters full.
- No room is kept back for last copies once a first repair has used that reserve.
- A box whose ledger stands still is stood in for altogether, and not only for the versions that it hasn't heard of.
- Moves, and a box's word about itself, at first went straight to the leader, which cost it a connection each. They are now [letters](work-that-grows.md).
  Sent directly, word of a silence had the leader of 1,000 simulated boxes make 53 handshakes a second in a cut.
- A version that follows demand keeps a row of its own in the table of copysets until it is released.
- The first 15 s of a grace are on a co-holder's word, so that short outages cost the leader nothing. A thief can take that much off the grace of a box that no trusted box can reach.

## The details, as built in 0.4.0

Boxes that share a copyset probe each other. A [steward](../docs/design/voters.md#stewards) checks each report of a silence, so an ordinary box's word makes nobody silent. The first steward then changes holders, by a pure function (`rules.Layout`).

| what happened | what is done |
| --- | --- |
| A box is silent for 30 s, or 20 s if one copy is left. | A **stand-in** takes its place until it returns, and keeps its copies until it has been back for 20 s. |
| Over 16 boxes fall silent together. | For three minutes, copysets that are still in two sites get stand-ins at 50 MB and 25 sets a second, for the whole network. |
| A box is revoked or drained, or can't take its copies. | It is replaced for good. A drain that would not fit on the running boxes is refused. |
| A holder lacks most of a copyset that is short, and for 15 s gets under 1.5 MB/s from sources in three sites. | Its link is thin, so it gives the copyset up. |
| A new holder says for too long that it is still fetching. | It is replaced. It has 30 s and 16 kB/s for what it must fetch, or a minute. |

Room goes first to the copysets with the fewest holders left, and up to a tenth of each disk is left for those with one.

- Disks of data format 3 or earlier have no copysets until a leader has been elected. Until then a box mends its own copies, but none stands in.
