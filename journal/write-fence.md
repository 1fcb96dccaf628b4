# The order of writes: a fence that the ledger tests

**Problem.** A write whose client had left could undo a later one. One box kept its own writes in a line, by the kernel's dates for
each connection, with places reserved for backlogs and a memory of commits: 810 lines, and requests parked outside net/http so that the line could be long.
Each fix bred another bug, and six were open. It could not see another box at all. A write abandoned at a paused box undid a later,
confirmed one 10 times of 10, and one abandoned in mid-commit 12 of 12.

**Decision.** A write carries a position that the ledger had reached while its client was still there. The ledger turns it back, with no
result, if its name has anything newer. The box then looks at the client again, and proposes again or calls the write off.
[`api/writes`](../internal/api/writes/writes.go) chooses the fence, [`catalog/fence.go`](../internal/ledger/catalog/fence.go) tests it, and
[`api.Peer`](../internal/api/peer.go) is all that it needs of a connection. No clock orders anything but the accepting of connections.

## Options

| option | result |
| --- | --- |
| Mend the line again | It can't see another box, and the kernel's dates are good to only 10 ms. |
| Refuse every write whose client has left | ffmpeg waits for no answer, so it could publish nothing. |
| Look at the client once, before the commit | Mends the paused box, and not the cut in mid-commit. |
| A fence, and retry until it passes | In a prototype, near boxes turned a far one back for 12 s. |
| Order a write that was turned back *before* its rival | Nobody would wait, but a version would appear below one that had been served. Not built. |
| **A fence, and a claim at the leader for a write that was turned back** | Taken. Rivals wait for earlier claims. A claim lapses after 2 s, and safety doesn't rest on it. |

To know that a client outlived a version takes a round trip from the ledger to its box. So either that write's rivals wait, or it can starve.
The leader answers a proposal that is out of date without an entry, so a turn costs one round trip and one commit.

Other choices:

- **A connection's first fence** is a position that was read before the listen queue was last seen empty. The position at accepting is
  wrong: a box that wakes from a pause catches up first. A look interrupts `Accept` by a deadline, so there is no timer, and an accept costs
  a system call more only while the ledger has moved and the queue has not been empty.
- **Settings** have 4,096 rows for when they were last changed, by a hash. A row for each key would outlive every version's tags.
  A collision costs a second proposal.
- **HTTP/2.** A reset may lie unread at a box that was paused. So a look waits until the reader has dealt with every byte that the kernel had
  received; without that, a reset stream took effect 5 times of 5. A stream has the fence and the place of its opening.
- **Unread bytes** can hide a client's leaving, but a chunked body's last few are often unread too. Over 1 KiB counts as having left.
- **Deploys and settings** get their fence from their caller, which travels in the context. A write of a name has its `Sender` in its condition.

## What it costs

`tidewater dev --sites 5 --boxes 1`, on three shared cores, once each. Clients wrote 100 bytes to one name, on kept connections, for 3 to 10 s.

| clients | the line: writes a second | median, slowest | the fence: writes a second | median, slowest |
| --- | --- | --- | --- | --- |
| one | 11 | 0.11, 0.12 s | 10 | 0.11, 0.11 s |
| 200 at one box | 474 | 0.41, 0.81 s | 606 | 0.32, 0.60 s |
| one at each of five boxes | 45 | 0.11, 0.21 s | 20 | 0.27, 0.39 s |
| the same, with half-second pauses | 8 | 0.11, 0.19 s | 8 | 0.11, 0.36 s |
| 16 at each of five boxes | 403 | 0.18, 0.52 s | 259 | 0.32, 0.48 s |

A second run, on a later commit with other changes to the acknowledgement, was the same for one client at each box (slowest 0.40 s). It was worse for the crowds:
376 a second and 1.6 s at one box, and 181 and 0.75 s at five. The cause was not looked for.

The last of 600 unanswered writes was the newest 0.8 s after it was sent, and of 1,500 in 1.5 s. The line committed every one, at about 12 a second.
ffmpeg, through a pause of 6 s, kept all 28 segments and its playlists' order, with `-http_persistent` and without. Without, 10 of its 28 playlists were overtaken.

An unanswered write on a connection older than another's write of that name is now dropped.

**Parking went too.** A request that waits in its handler was measured at 20 KB, where the port reckoned 48 and a parked one 11. It is now charged 24.
So until a port's room followed the box's memory, a token could have about 1,800 uploads open, where it had 3,600 ([publish-flood](bugs/publish-flood.md)).

## Rivals at one box

The table above is of the first design, in which a box's awaited writes were exempt from each other's fences. Two that were committing landed in either
order, so one whose client had left could replace a later one.

To the letter, the rule needs a look at each client *after* the version below its own is committed. That is a round trip for each version, whatever the protocol.

`tidewater dev --sites 5 --boxes 1`, on four cores of a shared machine, once each. Each cell has writes a second, and the slowest write.

| design | 200 at the leader's box | 200 at the farthest | 16 at each of five | what an abandoned write can replace |
| --- | --- | --- | --- | --- |
| Exempt a box's own (0bd2fc86) | 637, 0.23 s | 488, 0.35 s | 285, 0.51 s | any that was committing with it |
| **Always one at a time** (c9351d93) | 45, 4.4 s | 10, 20 s, and 6 refused | 19, 4.4 s | nothing |
| One at a time, or a group if four are in line (cb3eea6d) | 392, 0.31 s | 334, 0.42 s | 137, 0.73 s | only those of its group that arrived before it |

Groups were taken first, for their speed. An independent check then saw a put in a group replace versions that were committed after its client had left.
The rule has no such exception, and it comes before speed, so groups were removed. [The patch](write-fence-groups.patch) puts them back.
The cost is real: 0.1.0 could publish one name 100 times a second.

As first built, one at a time starved writers. These changes mend that:

| fault | change |
| --- | --- |
| A write gave up after 20 s, though its line moved. | The 20 s run from the ledger's last decision on the line, a 412 included. A commit that gets no answer is no movement. |
| Saved bytes had a ticket for 30 s. | A ticket has 2 s more for each write ahead. It is signed into the holders' intent, so it is not renewed. An orphan of a full line is kept up to 9 minutes. |
| The line had no bound. | 256 awaited writes. Unanswered ones don't count, since they share a commit and the last must not be lost. |
| Two full lines held all of a token's memory for uploads, and another name waited 9.3 s. | A saved write under 512 KiB with others ahead of it keeps only its size and 32 KiB, and that wait was 0.25 s. Larger ones keep their whole claim. |

The same network on seven busy cores, once each, with every PUT sent at once:

| PUTs of one name | answers | the slowest |
| --- | --- | --- |
| 100 at the leader's box | all 201 | 2.6 s |
| 100 at the farthest | all 201 | 11.2 s |
| the same, with 150 ms of delay on its cable | all 201 | 41 s |
| 16 at each of five | all 201 | 5.6 s |
| 300 at the farthest | 259 got 201, and 41 got 503 | 30 s, and 0.6 s for a 503 |
| 250 there with `If-None-Match: *` | one 201, and 249 got 412 | 29 s |

## What checks it

[The model](../internal/api/writes/model_test.go) has three writes and two boxes, and drives the real `Queue` through 365,000 states, with no excuse. It fails without any one of
nine rules. A look is one step in it, and it has no failed commits, deploys or claims.
`internal/ledger/fence_test.go` has those, and `internal/httpd/server/writes_linux_test.go` has real sockets.

## The details, as built in 0.4.0

Any trusted box forwards a write to the leader. Each has an ID, so a retry takes effect once at most. It is acknowledged once [three boxes have synced it](../docs/GUARANTEES.md#1-saved), so that a recovery can find it. As many of them as make a majority of the voters must be trusted, and all three where [the network has enough](../docs/GUARANTEES.md#what-all-of-them-assume). With no such three in 3 s, it has taken effect and gets 503. Only enrolments and boxes' announcements are exempt.

A write that was given up may still be on its way. So its box cancels it before it proposes anything else, and the leader takes a box's writes from one process at a time.
It also carries a *fence*: a position from while its client was still there. It has no effect if its name has anything newer.

A publish also has a *ticket*, which names the last of the leader's 10 s *ticks* in which it can commit. Once a holder's catalogue has
passed that tick, it knows whether its bytes became a version, with no help from a clock.
