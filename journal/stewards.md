# Stewards do the work that grows, and voters don't

## The problem

Among 4,000 real boxes Raft was 6% of the leader's processor time. Every late box was the leader's work: its co-holders reported it, and the leader
probed up to 160 boxes a second, mostly by dialling. Each new leader began that afresh.

## Who does it instead

| option | why not, or what it costs |
| --- | --- |
| Any trusted box with no seat, by a pure function of the roster. | Nothing would say that one had died. Its own watcher may have died with it, and then neither is ever recorded. |
| The same, less those recorded as silent. | That takes a grace of 30 s, before the grace of its wards begins. Repair has 60 s in all. |
| One trusted box in the leader's place. | It only moves the hot spot. |
| **The leader appoints up to eight, in an entry.** | Built. It asks at most 21 boxes how they are, every 2 s, and replaces a steward in 8 s. That is over before the first report, at 15 s. |

With no steward appointed, as in mid-upgrade, the list is the leader alone. So there is one mechanism, and an older box's reports still reach the right place.

## Silence

Every box is the ward of one steward, by rendezvous hashing. That steward alone records it as silent or returned, and probes 16 reported wards a second.
A box tells only its own steward whom it can't hear. Stewards merge a second's reports, and pass them on. The first steward plans from the ledger's list.

| option | why not |
| --- | --- |
| A box tells each suspect's steward. | Up to eight letters for one. |
| One bitmap for each site, merged up the tree. | Not built. An ordinary box could then drop a whole branch's reports, and couldn't show that a reporter shares a copyset with its suspect. |
| Any steward may record any box. | One that backs off its probes would record a box again just after another had found it back. |

What went wrong on the way:

- **A steward that came back from a cut recorded a healthy box as silent,** from what it had seen in the cut. Ten outages of a site made 134 copies, where it held 30.
  Now only a probe that began on duty counts.
- **The planner forgot dead boxes that were not its wards,** and chose them as stand-ins again after 20 s. It now goes on probing those that it has found silent.
- A leader that is itself late would find every steward silent, and so take all their work. A round counts only if most voters answered it.

The costs: a death takes two entries and up to 2 s more. The planner sees only its share of an outage at first, so the first 16 boxes of a moderate one are repaired unpaced.

## Work for each write

A batch of proposals costs the leader eight messages and two syncs, and batches were 4 ms apart however long a commit took. They are now a third of the
last commit's time apart, up to 100 ms. These are of five voters in simulated time (`flood` in `voting/gather_test.go`):

| round trip, and writes a second | leader's messages a second, before | after | mean commit, before | after |
| --- | --: | --: | --: | --: |
| 60 ms, 50 | 424 | 430 | 60 ms | 60 ms |
| 60 ms, 500 | 2,203 | 424 | 62 ms | 70 ms |
| 300 ms, 500 | 2,152 | 191 | 302 ms | 346 ms |

A majority's signed head could ride on the commit, in place of `LedgerSave`. That was not built. Each follower would tell the leader of each sync, which is as many
messages as it answers now, and they would all land on the leader, a hop later. Writers ask the nearest stewards instead. Among 13 trusted boxes, 5 to 65 ms apart, with
50 publishes a second through eight of them, that took the voters' 177 questions a second to none, and the median publish from 108 ms to 105.

## Raft's messages go first

They shared the urgent class with the start of every read, so they could wait behind 16 MB on their connection, and were then dropped. Their writer also
yielded to every goroutine that was ready, to gather a fuller packet. They now pass the queue, and their writer doesn't yield. A class of their own would have changed
the wire, which older builds refuse.

## A busy publisher gives up its seat

At first only a free seat went by preference to a box that takes no uploads. That was a wrong guess: seats are filled before the first upload. Among 400 real boxes the
founder led and was the busiest publisher, and sent 1,742 messages a second, of which 340 were Raft's. Now such a voter hands over, and its successor gives its seat to a quiet steward.
That needs 16 sites, five uploads a second for 30 s, and a steward with a quarter as many, so an even load moves nothing. It happens once in ten minutes at most.

## What a voter sends

`go run ./lab/scale -scenario starved`: a fifth of the boxes starved, 13 trusted, ten publishes a second through those that don't vote. Cells are messages / handshakes
a second during the fault, from single runs. The last row's fault lasted 40 s, and the others' 45. It also has the tree rooted at the stewards, and the background budget.

| | leader, 250 boxes | 1,000 | mean voter, 250 | 1,000 | other trusted box, 1,000 |
| --- | --: | --: | --: | --: | --: |
| `3984dbec` | 369 / 0.7 | 563 / 24.4 | 257 / 0.4 | 354 / 6.6 | |
| stewards alone | 325 / 0.4 | 384 / 2.9 | 248 / 0.4 | 316 / 2.7 | 256 / 8.0 |
| `8a1ed89f` | 216 / 0.7 | 243 / 1.4 | 98 / 0.4 | 135 / 1.7 | 287 / 7.5 |

The aim was figures within a fifth of each other. **Only the leader's messages are.** 4,000 were not run: they need 75 minutes of processor time, and the machine had none to spare.
In the 10 s after the fault the leader's figures were 296 / 1.2 and 363 / 9.8.

What still grows is a voter's work as a box like any other, and as a trusted holder. Its further messages are gossip and relaying for its site, which is larger in the larger town.
Of 636 dials to and from voters among 1,000, 159 were of boxes that sought the ledger, 113 of reads that sought a kept copy, 108 its own challenges of holders, and about 125 kept its warm connections up.

Not built:

- **A voter that stands aside** for as long as it has a seat. That would end its relaying, leads and new floor copies with one switch. But heirs are chosen among boxes that don't, and its warm connections would stay.
- **A process and port of its own.** Only that, or a box that is no trusted holder, can make a voter's handshakes constant. No measurement yet shows Raft late for want of it: the lead did not move in any of these runs.

## A steward is judged by its result

"That steward alone" was wrong. A trusted box that restarted every 12 s kept its office, and never finished a grace, so a third of the versions stayed on two copies.

| option | why not, or what it costs |
| --- | --- |
| The leader wants a whole grace of uptime. | It mends the restart, and not a steward that reaches only voters. |
| A report that has changed nothing within a grace goes to the next steward, which then begins. | By the timers, 10 s to notice, 15 to report, 30 to wait and 15 to probe: 70 s, where 60 are promised. |
| **Two stewards probe from the first report on, and one more joins for each grace.** | Built. Twice the probes, second opinions and roll calls, and each steward's merged list goes to all the others. |

The fear that two judges would take turns was right, and takes three rules. A record and a return each rest on a probe since the ledger last changed its word.
The second opinions are those of the box's own first stewards. And a report counts for no more silence than has passed since the steward heard the box itself:
without that, outages of 18 s caused copies in 5 runs of 10, since a reporter may join two of them.

Planning has no such wait, so the others just take turns. What they see another steward begin in an outage is charged to their own rate, so the network's stays as it was.

The test with a steward that reaches only stewards still failed, because that box was also chosen as a stand-in, and sat on its copysets for a minute. Now it gives them up in 5 s.
One run in twenty failed even so. As a steward it heard its sources by second opinions, and a planner forgot a resignation whose successor had failed its probe.

Still the first steward's alone: evening out disks, dropping empty copysets, and conducting an upgrade. None has a deadline.
