# Fewer messages and handshakes

## The problem

An ordinary box sent 137 messages a second among 400 real boxes, and made 2.3 handshakes a second among 4,000. The aims are 60 and 0.2.
Overloaded boxes made 10 to 46 handshakes a second, and each of 96 trusted boxes sent 140 to 400 surveys.

Every figure is from one run. *Real* is 100 boxes on eight cores, in the last 35 s of

    tidewater-lab generate target --boxes 100 --machines 20 --objects 5000 --one-hit 0.13 --publishers 8 --rate 1000 --disk-factor 3 \
        --publishes 50 --shrink 4 --trim --ramp 5s --warmup 25s --duration 10s --calm 35s

with its faults taken out. It relays nothing, and reads new versions three times as often as the target does.

| real, each second | before | orders by uptake | and pushes of 125 ms | of 100 ms |
| --- | --: | --: | --: | --: |
| an ordinary box's messages | 110 | 72 | 71 | 72 |
| orders and parcels | 42.5 | 4.2 | 4.1 | 4.3 |
| the ledger's | 23.0 | 14.7 | 13.4 | 13.8 |
| chunks and their requests | 28.7 | 35.8 | 36.1 | 36.1 |
| the busiest publisher's `Order` | 400 | 31 | 31 | 32 |
| stale reads, % | 0.34, 0.38 | **0.94** | 0.47 | 0.41 |
| p99, ms | 60, 65 | 57 | 60 | 57 |
| MB between sites | 730, 728 | 781 | 815 | 800 |

## Orders

Replaying workloads through the rule of credit showed that **nine tenths of the target's parcels were never read**, where on a match night nine tenths are.

| a box's parcels a second, and those that are read | target, 400 boxes | `match-night` | `transit` |
| --- | --: | --: | --: |
| credit alone | 4.75, 0.42 | 9.58, 8.43 | 3.09, 1.86 |
| and 35% of the series' own versions read | 0.31, 0.06 | 8.92, 8.17 | 2.25, 1.68 |
| **and 30%, beginning from the box's record of all series** | 0.25, 0.05 | 9.58, 8.43 | 3.09, 1.86 |

A series' own record comes too late for a feed's first successors. The box's record tells the two kinds of traffic apart before that, and learns whether or not it orders.
Streams begin at certainty and long objects at none, which replaced a special rule of three reads in a row. On real boxes the live workloads' p99 stayed: 4.5 and 4.6 ms, and 3.3 and 3.4.

- **Renewals go by bytes,** every 5 to 30 s. One message for all of a box's renewals was not built: in a large site each series has another parent.
- **Registrars introduced boxes whose orders had lapsed,** so latecomers fell on the publisher. They are now told. With short orders the publisher's messages went 292 to 531 from 160 sites to 480, and now 271 to 302.

## The ledger

**The unread orders had been keeping batches short.** Without them stale reads nearly tripled. In a model, staleness goes with the batch's length, and little else helps:

| batches a second, and stale reads in %, among 400 | all entries alike | names read here in the last 10 s go at once |
| --- | --: | --: |
| 550 ms | 1.8, 0.90 | 2.7, 0.46 |
| 300 ms | 3.3, 0.52 | 4.1, 0.27 |
| 100 ms | 10, 0.21 | |

A set of names would fill its 1,024 slots at the target's 100 reads a second, so it was not built. A box whose readers meet fresh rewrites asks for 100 ms, and its parent pushes those
batches while one poll is held, at one message each. **So the aim of 4 to 8 messages is missed, to keep staleness where it was.** A box with no such readers polls as before.
About three of the 14 are polls that a waiting read interrupts. Children that want the same batch share one reading and compression of it; that was not timed.

## Probes

| what | why | now |
| --- | --- | --- |
| Forwards, 19 to 31 a second among 4,000 | By the code, each late far answer cost a relayed probe of up to six messages. Their share was not counted. | The answer itself has 200 ms to come. |
| Pings, 35 a second in stadiums | Each late answer, and each late fetch at a lead, began a trial. | It must be late beside the median site-mate. Ten equally busy boxes in a test: 52 a second, and now 4.6. |
| Surveys | Each new version and each second's scrubbing was a question to every trusted box. | A new version's likely holders are asked. Scrubs and sweeps ask about 256 at once. |

Beginning no trial for a late fetch was a wrong guess: only a trial's probe makes a box test its disk. One a second remains.
A connection's own pings are not counted as messages. A box still sends its site-mates up to four a second, and answers as many.

## Handshakes

`lab/scale -scenario starved`, with the cause of each dial printed. Among 1,000 boxes:

- When calm, five sixths were audits of floors. A cold audit now comes every 30 s, not 10, so in a large network a rescue from a demand copy can take three times as long.
- With a fifth starved, a third were replacements of stalled connections that nobody awaited. Those are now left to the late box, except after a heal or behind NAT.
- The connections then lasted, and **ways round boxes that stand aside took the replacements' place.** Now only a site's gateway dials one.

The kernel knows whether a ping was acknowledged, which would tell a late box from a cut. That was not used, since a proxy acknowledges too.

| an ordinary box's handshakes a second | calm | a fifth starved | a starved box, just afterwards |
| --- | --: | --: | --: |
| 250 boxes, before | 0.14 | 0.45 | 6.0 |
| after, but for the gateway's rule | 0.05 | 0.14 | 1.5 |
| 1,000, before | 0.11 | 0.80 | 13.6 |
| after, but for the gateway's rule | 0.02 | **0.93** | 6.0 |
| 500, without that rule | 0.03 | 0.30 | 2.9 |
| with it | 0.04 | 0.22 | 2.4 |

1,000 were not run again with it.

## Voters

A late box's search now spares the voters while a steward may be in reach, and trusted boxes gossip for a site only if no other can.

| the mean voter's messages and handshakes, a fifth starved | 250 boxes | 1,000 |
| --- | --: | --: |
| before | 99, 0.38 | 135, 1.56 |
| after, but for the gateway's rule | 100, 0.18 | 118, 1.58 |

**The messages are within a fifth during the fault, and the handshakes are not,** nor either in the 10 s after it. What remains is a voter's work as a holder: readers who seek a kept copy, its challenges, audits and repair.
Only a voter that holds nothing can end that, and then each change of seats would move its copies.

## Below a starved parent

Of 169,069 probes among 4,000 real boxes, none got a version over 10 s too old without a mark. While a tenth of the boxes were starved, all 23 that were marked came from starved boxes or saturated machines.
So a healthy box below a starved one keeps the promise, and nothing was changed.
