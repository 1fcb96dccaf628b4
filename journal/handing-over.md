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
