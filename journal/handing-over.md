# A slow or stopping leader hands over, and a dead one is replaced at once

## The problem

- A leader with a slow disk, cable or processor kept its seat, and every publish and 404 waited for it.
- A box that was told to stop gave its requests a second, and left its followers to an election.
- An election took 1.25 to 2.5 s, and as long again after a split vote. A write gave up after 4 s, though its client would have waited.

## What was built

| change | what it gains alone |
| --- | --- |
| The lead goes by the verdict that every other role goes by: the box's site-mates', or that of most of the other voters. | A slow leader hands over in 1.5 to 3.5 s. It never did. |
| The heir is the voter with the least sum of round trips to the others. | With a random heir the lead once went to the farthest site, and the median publish from 94 ms to 185, with the slow disk still in the network. |
| Voters whose connections to the leader break stand at once, a tick apart, in the order of their seats. | In simulated time, a publish at the leader's kill takes 205 to 382 ms (30 runs). No election used to begin in 1,250. |
| A write waits up to 12 s while most of the voters answer its box. | With two voters rebooted during one election, 0 of 120 publishes failed, and the slowest took 4.06 s. |
| A stopping box stands aside, and drains all its ports together while the ledger and custody still run. | An upload and a download with five seconds to go both finish. They were broken off after one. |

## Options that were not built

- **A measure of the voters' own,** from their sync times and a matrix of their round trips. It would have been a second service time, with its own
  thresholds and its own ways to flap.
- **Confirmations from the commit index,** which would spare the 404s of a slow disk's first two seconds. A lease says that the replica *has* everything,
  and the leader's doesn't until its disk answers.
- **A shorter election timeout.** It would also depose a leader that is only busy. A broken connection is no guess, and Raft's pre-vote covers a voter that is wrong.
- **Keeping a starting box's port shut until it is ready.** Its first 0.7 s of reads are slow, since its connections are cold. DNS and `/-/boxes` send it no
  riders until then, and one that comes anyway would get a refusal in place of a late answer.

## What is left

- If the first voter in turn has a log that is behind, the others leave it half a second for nothing. In 3 of 6 rounds of kills on real processes, the slowest publish took 1.1 to 1.6 s.
- A loss of power breaks no connection, so it still costs a whole election.

## The verdict was the wrong measure

Among 4,000 real boxes the lead moved 45 times. Each leader's own load made it 20 ms later than its idle site-mates, who outvoted it. A box that is
late or outvoted finds nobody slow, so almost any heir looked fit, and the fourth had a fifth of a core. No publish succeeded after that.
The wrong guess above was that one verdict could serve every role. This role brings its load with it.

| option | result |
| --- | --- |
| Keep the verdict, and have an heir's site-mates forbear too. | Not built. It leaves the first move, which was the fatal one. |
| Never move for slowness. | It passes the case below, but a leader on a broken cable would stay for good. |
| Move when commits take over 2 s for 30 s, to the voter that answers the leader soonest. | Not built. A slow leader hears all its followers late, and a quick answer says nothing of that voter's other links. |
| **The same, but each voter rehearses: it times a majority's answers, and adds their disks' time.** | Built. The heir must keep within 0.5 s eight times running. |

The case has five voters and 25 publishes a second. The leader is paused for 100 ms at a time, and its two nearest voters get 22% of the processor
time that it needs. Before, the lead went to a starved voter in five runs of five, and 9 to 46% of publishes took under 3 s. Now it stays, and the case passes.

- The first version set off an ordinary hand-over, which failed whenever the leader's link was the cause: Raft gives the heir 1.25 s to catch up, and the entries
  took 3. So the leader takes no proposal for up to 10 s, while it tries.
- The ten minutes between moves ride on heartbeats, and not in an entry. That needs no format, and only the restart of every voter forgets them.
- A slow disk still costs the lead within a second or two, since the others' disks are measured to be ahead. But a write's time no longer counts if the box's
  lateness explains it, or a starved leader would take itself for one with a slow disk.
- The cost: a leader whose commits take under 2 s stays. [The runs](handing-over-runs.md) marked "before" show what that means: publishes of about 1 s with a tenth
  of its processor, and 2 s on a bad cable, where a move had made them 0.2 s. Those were not run again.
