# Inheriting a wait

## The problem

In [the second run of 4,000 boxes](where-the-time-goes.md#the-second-table-7ba041e7) 4.4% of reads failed, and the median machine's calm p99 was 430 ms.
These findings are from one read in fifty, the boxes' counters, and 138 profiles.

| finding | figure |
| --- | --- |
| Reads failed where the CPU was. | Before any box was slowed on purpose, 90% of the reads that a running box failed were on 11 of the 108 machines. Most of those had lost half of their time or more. |
| There the gate refused nearly everything. | On one, 96% of refusals were the gate's, and 97% of reads failed. Each box was offered ten a second, and had 4.5% of a core where it had used 4.5 to 5.3. The machine stayed saturated. |
| Healthy boxes waited on other sites, and not on site-mates. | On the 38 least busy machines, the p99 of a small read was 11 ms from the box, 55 from the site and 1,234 from another site. |
| Half of those waits were for new versions. | 244 of the 471 small far reads that took over 300 ms were of a version under 3 s old, though those were 5% of them. Their median was 100 to 550 ms, by age, against 32. |
| Those had thin holders. | Up to 500 sites asked three boxes for each. One on 25 Mbit/s sent 19 for 80 s on end. A start, or an object of one chunk, was never pointed elsewhere. |
| The other half were probably starved holders and relays. | A site that is starved whole has no outlier, and a reader has no connection by which to learn of it. A healthy box hedged 7% of its chunks, where the budget is 4%. The sample does not name a read's source. |
| The busiest publisher waited for starved holders. | Its median reached 8.4 s while its quickest tenth took 0.3. A straggler's allowance was multiplied by the uploads under way, which included those that it held up. |
| Thin downlinks jammed. | One site of 25 Mbit/s was full for 247 s, and for 50 s after its last rider. It made 100 handshakes a second meanwhile. |
| Starved and starting boxes shook hands 10 to 40 times a second. | By the code, every box that had found a site silent dialled it, up to twice a second. |
| Trusted holders surveyed all in every second. | By the code, one moved version among a tick's was enough. |

**Wrong guesses.** Slow leads and a holder's word were not the tail: the first are the 55 ms, and only one read in a hundred is long enough to need the second.
A small object was already one request and one answer on each hop. Its 74 messages a second are ten far chunks, of which about two are a reader's, each over two relays.

## What changed

Each figure is one run on a crowded machine, whose other work made the later runs of *starved* harsher. The changes within a row were not timed apart.

| change | trial | before | after |
| --- | --- | --: | --: |
| The gate holds up and refuses nothing under 100 reads a second, counted by chunks. Late boxes are gone round, as below. | *starved:* reads that failed at those boxes | 75%, 78% | 12%, 12%, 36%, 36% |
| And a late box allows each answer four of its own lags before it probes or hedges. | the same: the median wait, s | 9.6 | 3.8, and 26 in the harsher runs |
| A starved box waits up to 15 s longer for a poll's answer. It had thrown each away, and narrowed its window to 2 KB. | the same: reads that failed | 36% | 38% |
| | versions over 10 s too old, all marked | 52, 42 | 1 |
| A start goes to eight sites a second, or to 20 ms of the uplink, and the rest are pointed at those. | *crowd,* read 0.9 s after the publish begins: p99, ms | 910 | 19 |
| | read after 0.3 s | 3,232 | 108 |
| A choked uplink's starts are rationed. | *jam:* reads that failed | 19% | 2.2% |
| | MB that crossed, and MB served | 170, 95 | 123, 103 |
| A holder that says that it is late is not excused by the uploads under way. | simulated, 40 publishes a second: those of 400 that took over 2 s | 221 | 0 |
| Moved versions share a survey. | by the rule: questions a second for moves, among 96 trusted holders | 96 | 11 |
| A silent site that nothing awaits is probed once in 10 ms for each box of the network. | by the rule: dials a second at that site, at most | about 330 | 100 |
| A roll call dials four of the holders that share a copyset with one that is missing, and not all. | simulated, 1,000 boxes after a heal: a trusted box's handshakes a second | 3.7 to 6.2 | 2.6 |

- *Starved* is 64 real boxes with the target's reads and 50 publishes a second. For 35 s, 29 of them share one core with 36 busy loops, and get half of what they use. With 18 loops neither build failed a read.
  The sites with the most readers still fall behind the ledger, since the reads that wait for it take a third of their CPU.
- *Crowd* is 100 sites of one real box, on 25 Mbit/s, which all read each of two new versions a second, of 20 to 60 KB. Most of the gain is that guesses, which are spread too, now arrive in time.
- *Jam* is a site of six real boxes on 12 Mbit/s, whose reads all miss. They want twice the link for 20 s, and then 0.6 of it. The old build was no better 60 s later. The new one clears its backlog in 45 to 55 s.

### A box says that it is late

It tells whoever has just brought it a request, so the word costs nothing on idle connections. A relay that has the word turns requests back to their senders, who ask another holder and may insist.
A hedge that wins is given back to the budget. The healthy boxes' waits in *starved* varied more between runs than between builds, so **neither has shown a gain on real boxes.**

Set aside: telling every connection, which is 144 messages from a box that is late already; and having a gateway tell its site-mates, which grows with the network.
The word moves no role. As a verdict of *slow* it would have had a busy hour reshuffle parents and leads.

### Rationing

The first form took any prompt chunk to mean that the link was clear. Small chunks slip past the large ones of other connections, so it kept ending: 6.3% failed, and the site was still late after 60 s.
Now only a large chunk shows that, small objects pass while any chunk is prompt, and guesses wait. Sparing questions a dial, while starts take over 3 s, did not help by itself: 20% failed.

A burst that comes all at once is still asked for whole, since nothing has yet shown the queue.

## What 2,000 boxes then showed

`ddccbaa5` has all of this but the longer wait for polls, and the roll call. Its run had half the boxes and reads, on machines that were 47% busy and not 63%, and none saturated.
Fewer guesses came between the runs too. **So these are not the gains of any one change.**

| on machines where under 30% of the time a task waited | 4,000, before | 2,000, after |
| --- | --: | --: |
| a small read from another site, at the peak: p90, p99, ms | 103, 1,234 | 73, 166 |
| the same of a version under 1 s old, on slightly more machines: the median, ms | 250 to 405 | about 50 |
| surveys that a trusted holder sends and answers in a calm second, on any machine | 270, among 96 | 42, among 38 |

**The calm p99 of 205 ms.** Two thirds of the slowest hundredth were on the 12 busiest of 62 machines, where even a hit waits for a core. A fifth were far reads at sites of 25 or 50 Mbit/s.
The median machine had 122 ms. One read in eight took over 25 ms, and 9% left their site, so no change to the transport reaches the aim: placement must.

**The failures.** Nine tenths were at sites whose boxes were all given a twentieth of their time. Of 28 such sites, 21 failed 1% or less, nearly all with a median under 300 ms.
Four failed 57 to 92%, by timing out, and three more waited 12 to 20 s. Their reads a box were no higher than the others', and why they tipped was not found. The gate refused 2,536 tries in the whole run.
Most of the rest were connections refused at the moment of a restart.

**The publishes' p99 of 7.9 s** is that same minute's, and was 1.2 s before it. Healthy publishers had two kinds of wait, about 0.3 s or several, and the long ones ended together.
18 of the 38 trusted holders were in one starved site. **The cause is neither traced nor mended.**
A guess: a publisher with no room asks one holder at a time for the first kept copy, and if it asks each seldom it has no current word that one is late.

**Spreading costs messages.** Refusals of chunks rose from 1.5 a second to 4.4, and 7.7 when calm, each with a further request. Probably most are guesses that were pointed elsewhere.

## The lab

The preload's last 200 s were one machine that had lost 56% of its time. What is left after three minutes now goes through other machines.

A machine's theft in the trial foretold little of that in the run (r = 0.32). In a model with each machine's worst 30 s, dealing evenly overloaded 14 machines and dealing by the trial 9, so the plan stays.
The links' relay already sleeps between batches and makes one read and one write for a packet. Only fewer messages will lighten it.

## Not done

Compressing runs of entries was 5 to 29% of six boxes' CPU in a preload. Level 2 in place of 7 halves that, for 5% more bytes on thin links and disks, so it stays.

An ordinary box's profile is flat: the ledger 21%, placement about 15%, the scheduler 9%, and sending 7%. Nothing here makes a calm box cheaper.
The leader's 1,200 messages a second, once it had left the busiest publisher, were 456 of Raft and 282 surveys. Raft's go by the publishes, and not by the boxes.
