# Services that remember

**The problem.** An independent check tried five services. A poll and an order could not be written, and a ticket check, a departure board and an image resizer
were hampered: a service could not write, call out, keep a secret or have its answer reused. [The design](../docs/design/services.md#services-with-powers) has the mechanism.
Of the options below, only the chosen ones were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where state lives | Objects, linked by one conditional entry, as a release's are | A store of its own needs its own floor, backup and recovery. Values in the entry would be on every box. |
| Rivals for a name | Each reads the queued write of the one before, and all share an entry | A lock until the commit allows one call for each upload and two commits: a few a second from a far box. |
| Which box they queue at | One picked by hashing the bucket, and only after a conflict | Always one box would not follow the callers. The last writer is warm, but needs a row in the ledger, and calls could go round in a circle. |
| Testing a listing | A hash of its names, worked out again by every box, within 4,096 records | A mark for each folder would cost every ordinary publish. |
| A call that only reads | As of one position | Testing against the newest never ends while votes come in. |
| A retry | A receipt of 16 bytes in the entry, and the answer in a sealed, staged version | A receipt alone would tell a ticket's winner that it is used. |
| An answer that depends on the site | Kept apart if the module has the variable's name in it | `Vary` alone gives a forgetful author another venue's menu. Always apart costs an upstream a request for each site. |

**Found by reading it again.** A call that a silent arbiter may have run came back as "nothing ran", and so could be repeated. A busy service could turn a
far publisher's write back for ever, so transactions now wait for claims. A module that a caller planted would have run once its prefix stopped being writable.

## On real boxes

Six boxes in three sites, up to 80 ms apart, on one machine: `go test -v ./lab/e2e/services -run Poll -votes 20000 -votes-for 20s`, and the other tests there.

| | result |
| --- | --- |
| 20,000 votes in 20 s, with a host and then the leader killed, on six cores | all counted once, in 267 objects; median 479 ms, p99 1.3 s with retries |
| 120 increments of one name at once, at six boxes, on two cores | all counted, in 2.4 s |
| 2,700 increments of one name by 180 callers at three boxes, under the race detector | all 200 with no retry, and all counted, in 12 s |
| 50 scans of one ticket at once, three times | one admitted each time |

## A tiny call

The greeter, by `h2load --h1 -c 1`, with three boxes and the client on two cores of a shared machine. Each row adds to the one before, and has two runs.

| change | mean, µs | CPU of box and worker, µs |
| --- | --- | --- |
| before | 234, 276 | 249, 294 |
| The environment is handed over whole. wazero copies its settings for each variable. | 192, 220 | 206, 227 |
| The pipes are read and written without telling Go's scheduler. | 140, 122 | 123, 110 |
| One watchdog timer for a worker, and not one for each call. | 97, 113 | 92, 104 |

Later runs there, at a busier time, gave 115 to 193 µs, against 271 to 310 before. The aim of 150 is missed on a quiet virtual machine with the client on a core of its own.
The likely cause is that each of a call's four hops must then wake an idle core. These are three alternate runs, with the boxes on two cores:

| | before | after |
| --- | --- | --- |
| one call at a time, µs | 601, 494, 434 | 334, 346, 325 |
| calls a second, 16 at a time | 2,376, 2,760, 3,161 | 3,641, 3,961, 4,387 |
| hits a second, thousands | 40, 42, 48 | 41, 48, 48 |
| hits with a query, which have no ready answer | 35, 45, 43 | 38, 38, 37 |
| the same on eight cores | 45, 56, 52 | 42, 55, 54 |
| publishes a second, with rivals for each name | 79, 87, 90 | 87, 89, 91 |

A second set of runs there gave 257 to 295 µs, where a plain hit took 126 to 142. [Polling the pipes for 150 µs before sleeping](poll-workers-pipes.patch) was built, and not kept:
it gave 244 to 323 µs for 60% more CPU, which reads need. It did raise 16 callers' rate from about 5,100 to 7,200 a second.

## The details, as built in 0.4.0

These run only on trusted boxes, since an ordinary one may be stolen. A call that writes is an optimistic [transaction](../internal/service/transact). It runs against the box's own catalogue, notes what it reads, and joins its bucket's queue.
The head of the queue goes to the ledger as one entry, which takes effect only if all that those calls read or wrote is as it was. So one round trip to the leader serves many calls, even on one name.
