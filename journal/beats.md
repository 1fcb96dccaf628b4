# Beats: a box that loses freshness asks less

## The problem

Among 4,000 boxes, leases lapsed at 130 s and never came back, though a leader was in office. Its tree then took 12% of a core, where it had taken 3%.
Losing a beat switched work on at every box:

- It polled its parent, both backups, the leader and a near site, each second.
- A poll that took over 2.5 s lost the box its parent. On links of 3 s it went through all its candidates, and polls grew fourfold.
- A box whose first choice was dead searched the trusted boxes and dialled a stranger each second, though its second choice answered.
- Each reader of a missing name sent a round every 400 ms, for the 7 s of the lease.

Freshness also had three mechanisms of its own to keep voters alive: a budget that grew and was cut, strain, and learnt clocks. The last let a
stolen parent [play back](bugs/stolen-parent-keeps-a-frozen-guest-fresh.md) an hour to a frozen virtual machine.

## The options for a 404

| way | |
| --- | --- |
| Wait for the regular beat. | Tried in an independent review, among 120 simulated boxes: a median of 564 ms, against 62. |
| Beats four times a second, dated by learnt clocks. | Not built. Every box would take and pass on four a second for ever, which is the ledger's whole share of its messages. A clock's error grows by 10 ms a second, and is added to each wait. |
| One open challenge for each child. | Not built. Each hop waits for the rest of its parent's round, so in a flood five hops multiply the wait by about eight. |
| **An early beat on demand, merged up the tree, with the gap in each answer.** | Chosen. It is the old round, with one rule in place of the budget and of strain. |

## Proof without clocks

The lease already believed an ordinary parent for 2 s beyond what was proven. So a challenge at every other beat keeps it whole, and nothing needs
a clock: a statement says only how long before the challenge's arrival the signer was complete. A beat reaches a site's boxes together, so their
challenges leave it together, after 40 ms. The signer names the position that it had at the beat, which the askers have already, so no entry travels twice.
With its present position, a busy ledger cost a box 3.0 polls a second, and not 2.6.

## What failed

- Challenges that no reader awaits were at first not hedged. An honest box below a thief then passed its children's challenges to the thief, and they never became fresh.
- Challenges first went on for as long as the lease. In the 10 s after the voters died, 90 boxes sent 3,006 polls, against 2,009 with a leader. They now stop with the first overdue beat.
- A box that follows a site-mate first glanced at its backup every 2 s for ever. Behind a cut that tripled its polls into the cut. After the lease it is 5 s.

## No flooded board

With no leader, every stand-in's signed list was pushed to every box, so the network's work grew with its square. The leader of 4,000 had 45 MB of them in its heap.
Yet a list matters only to its copyset's holders, and to a reader that hears none of those.

A stand-in now tells the holders, every 10 s, and they point readers to it. A reader that hears no holder runs the holders' own rule, once for each holder that
may have been the last, and asks those boxes: six at most. Among 64 boxes or fewer the rule's sample is everybody, so it asks all that are connected.

| not chosen | why |
| --- | --- |
| Ask the rule's whole sample of 64 at any size. | Behind a cut most searches are in vain, and each would ask dozens. |
| Register at boxes chosen by the copyset's hash. | On the small side of a cut those are out of reach, and the two ends would disagree on the next. |

Two tests of repair failed once their stand-in for the ledger stopped telling everybody. A demand copy's auditor saw one holder and no stand-ins, and made a rescue that was not needed.
And a stolen holder could have four later choices make copies, where one was needed: I had let the recruiter say which copies there were. Both now ask the holders.

## Figures

All are single runs on a crowded machine, against `3984dbec`. The new builds also had the stewards, and that of 250 boxes the mesh's budget, so no change's gain stands alone.

`go run ./lab/scale -scenario leaderless -boxes N`, with ten publishes a second. Each cell is what an ordinary box sends in a second, before and after.

| | 250, a leader | 250, none | 1,000, a leader | 1,000, none |
| --- | --: | --: | --: | --: |
| messages | 27.4, 25.3 | 22.2, 14.5 | 35.2, 32.4 | 27.5, 20.4 |
| of those, the ledger's and the board's | 12.2, 9.9 | 8.7, 1.6 | 17.4, 14.7 | 8.7, 1.8 |
| dials | 0.06, 0.06 | 1.71, 0.69 | 0.05, 0.05 | 0.53, 0.32 |
| KB, at a box with no readers | 31.7, 32.3 | 25.3, 20.0 | 41.2, 40.5 | 32.0, 30.1 |
| a voter's messages | 240, 94 | | 278, 116 | |

- In the 10 s after the voters came back, each of them sent 399 messages a second among 1,000 boxes, and now 181.
- **Dials are still higher with no leader.** They fall as the network grows, so they are probably the redials of the five dead boxes, which was not shown.
- **The ledger is still over its share of 4 to 8.** At 50 publishes a second it was 9.1 among 250. The run of 1,000 came before stewards' children took full batches, which saved 1.3 among 250.
- Among 1,000 the third copies waited out the 60 s, and were whole within 5 s of the voters' return.

The ledger's own tests, in simulated time:

| | before | after |
| --- | --: | --: |
| A lone 404 among 120 boxes, median and longest, ms | 62, 82 | 62, 82 |
| The voters' polls a second in a flood of them | 1,069 | 472 |
| Polls of 90 boxes in 10 s: with a leader, just after its loss, and later | 2,045, 5,582, 1,998 | 2,083, 1,939, 1,124 |
| Polls in 30 s on links of 3 s, against 358 when calm | 1,621 | 360 |

On real processes:

| | before | after |
| --- | --: | --: |
| 3,500 missing names a second at 35 boxes: median and p99, ms | 490, 1,172 | 248, 783 |
| 24 boxes whose links take 1 s for 30 s: reads that timed out | 55 | 0 |
| Those that were marked stale | 2,681 | **4,241** |
| With links of 4 s: reads that failed | 7,606 | 15 |

At 1 s the first new build was worse, with 814 timeouts. A poll that timed out had shut the window of entries, which opened only for an answer within 500 ms. So a box
took 2 KB a round trip, and fell behind for good. The old build had the same flaw, and hid it by asking more boxes. The window now leaves the link's delay out.
At 4 s the new run lost its leader twice and the old did not, and the old ran on a far busier machine, so that row shows little.

A 404 below a paused parent took up to 1.8 s, since each round waited for its hedge, and so did the backup's. Rounds now go straight to a backup that has answered, until the parent is heard from.

Among 1,000 simulated boxes with a fifth starved, one box heard nothing for 22 s. It asked only its parent and its backups, which were site-mates, and trusted the parent to look further.
That run was not repeated, but a test with a site's first three boxes starved showed the same. A box whose parent is late now glances at site-mates and near sites too, at the same rate.
In that run 159 of the 636 dials that involved a voter were lost boxes' searches, which ask the voters last, but still ask them.

## Two failures that the whole of CI found

- **A stuck pull.** A site's first box asked a site-mate only at every third glance. `TestAfterAHealAStuckPullDoesNotKeepABoxBehindItsSiteMates` had passed by the phase of those, and failed 80 times of 80 once
  a later change shifted it. The box now asks a site-mate in each round while it lacks entries that it was offered: 24 of 24 pass.
- **Uneven stewards.** A voter used up its site's turn, so one site could have two stewards and another none. Each such site cost 23 more messages a second between sites, and
  `TestAFloodOfConfirmationsCostsTheVotersNoMoreThanATrickle` once counted 169, for a limit of 150. With turns counted apart, the most in 100 runs fell from 147 to 124. Neither test was changed.
