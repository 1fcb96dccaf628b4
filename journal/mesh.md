# Connections between boxes

*One connection for each pair has since become [several](lanes.md), with one plan of warm connections at every size.*

The p99 wait is made of misses, and a miss is a call to another box. So the mesh had three aims: a call costs one round
trip and no more; a small call never waits behind a large one; and 11,000 open connections cost nothing while idle.
[docs/design/mesh.md](../docs/design/mesh.md) says what was built. Unless said otherwise, figures are from a 32-core
machine that was busy with other work, so counts can be trusted and times only roughly.

## Our own frames, or a library's

These were reasoned about, and not tried.

- **HTTP/2 or gRPC.** A connection has a client and a server, so a pair needs two, and a caller can't put one stream
  strictly ahead of another.
- **yamux and its kind.** Two-way, but streams take turns, with no priority.
- **QUIC.** No head-of-line blocking on loss, which is a real gain on poor links. But it costs more CPU for each byte in
  Go, and our links are shaped by a TCP relay. It has since been [built and measured](lanes.md).

So it is TLS from the standard library, with a small framing of our own (`mux`). One simplification paid for itself:
each class has at most one unfinished message. A continuation frame is then one byte, there are no streams or windows,
and a hostile box can leave at most three buffers half filled.

## The cost of a chunk

`GOMAXPROCS=2 go test -run xx -bench Call ./internal/transport/mesh`, with both ends in one process. While the machine
was quiet, an empty call took 51-55 µs and a 64 KiB reply 155-169 µs, with 12 allocations of which one is the body.

`crypto/tls` writes each 16 KiB record by itself, so a `Wire` under it gathers them. System calls are from
`/proc/PID/io`, over 5,000 calls:

| | writes for each call | reads for each call | median time, of 9 interleaved runs under load |
| --- | --- | --- | --- |
| a write for each record | 6.0 | 6.4 | 200 µs |
| gathered | 2.0 | 5.0 | 212 µs |
| gathered, but handed to a writer goroutine | | | 209 µs |

My first comparison, run back to back, showed gathering 25% faster and writing from the handler's own goroutine 30%
faster. That was other work on the machine coming and going: interleaved, the differences vanish in the noise. Both stay
for what can be counted, a third of the writes and no standing goroutine, but I have not shown that either shortens a
wait.

## The cost of idleness

- **Memory.** One end of a connection takes 14 KB fresh and 57 KB once it has carried a chunk
  (`go test -run xx -bench Idle -benchtime 1x ./internal/transport/mesh`). Our write buffers are pooled. I put the
  growth down to TLS's read buffer, which it never gives back. 176 connections come to 10 MB.
- **Handshakes.** With Go's default post-quantum key share, a connection took 3,903 bytes to open; with X25519 alone,
  1,577 (`go test -run Idle -v ./internal/transport/mesh`, first ping included). For 150 boxes that is 26 MB less
  between sites. What crosses the mesh is public, so X25519 it is. A join, which can carry the authority's key, keeps
  the default.
- **Pings.** A ping each second on every connection would be some 7 KB/s from each of 150 boxes (worked out, not tried).
  Instead a connection is pinged only when something depends on it. In the same test, an idle box with two other sites
  sends them 0.8 bytes a second. The price is that the first call to a box that died in silence has to find that out,
  which is what hedging is for.

## Coming back from a cut

After a long cut, TCP's own retransmission can be tens of seconds away, so waiting on the old connection can't give
recovery in two seconds. Closing it at the first silence would fail calls whenever a box is merely slow. So a silent
connection is kept, and raced by fresh dials with a short timeout. `TestACutIsNoticedAndMendedWithinTwoSecondsOfHealing`
plays 22 lengths of cut in the worst case, where the old connection never speaks again.

Silence is counted in ticks, not by the clock. A box that wakes from a minute's pause would otherwise find every ping
overdue, and close all its connections just when it needs them.

## Crossed dials

One box of each pair dials first, and the other waits 1.5 s, but calls don't wait, so dials still cross. Rather than
make the two ends agree, I made it harmless when they don't: a connection is never closed to replace it, only retired by
an exchange of goodbyes. At worst both are retired and a third is dialled.

At first a box abandoned its own dial as soon as the other's connection arrived. Reading it over, I saw a gap: in TLS
1.3 the other box can finish the handshake, prefer that connection and put calls on it just as this one cancels. No test
met it. A handshake that has begun is now always finished.

The test for this did fail once, with "no route", and that was the fixture: one box could dial before the other had been
added to the fake network, in the same instant of fake time. Dials there now take a nanosecond to set out. Its checks
are unchanged.

## Beyond a full mesh

If each box chose 144 others on its own, it would also be chosen by about 144, and have twice its budget. And if each
box in a stadium of 150 chose one box in a station of two, those two would drown. So the pairs between two sites are
dealt into layers, each a matching, the same from either side (`plan.go`).
`TIDEWATER_LONG=1 go test -run Large -v ./internal/transport/mesh`:

| boxes | sites | choices that are mutual | pairs of sites with a warm connection |
| --- | --- | --- | --- |
| 500 | 71 | 85% | 99% |
| 4,000 | 595 | 79% | 87% |

Nearness is not mutual, so the rest is absorbed by 32 spare places. A box that runs out says "crowded" as it retires a
connection, and the other leaves it alone for ten minutes; without that, the two would dial and evict for ever. With 260
real meshes on a fake clock, dialling stops and stays stopped.

Past 257 sites a box measures only a sample, and asks its nearest neighbours for theirs. In 353 sites of one box each,
none missed any of its 8 nearest (`-run TooManySites`).

Later, the envoys came to carry their site-mates' calls, and the sample grew to 640 sites: see [scale.md](scale.md).

## Starting many boxes

Real processes on loopback, with no delays, in sites of five, all joining through one box at once. Only the mesh and the
ledger were wired in at the time.

| boxes | all ready after | sockets in a box | idle CPU of a box | median RSS |
| --- | --- | --- | --- | --- |
| 150 | 1.5 s | 152 | 0.25% | 23 MB |
| 500 | 11 s | 168-179 | 0.28% | 31 MB |

Later, with every part wired in and over shaped links (`tidewater dev --sites 30 --boxes 5 --empty`), 150 boxes could
take publishes after 5 s. Each had all 149 connections warm, and idled at 0.39% of a core; the median RSS was 29 MB and
the largest 57 MB. One box was stopped with SIGSTOP for 20 s, and 0.3 s after it resumed it reported 149 warm and none
suspect.

## The details, as built in 0.4.0

A miss costs one round trip on a warm connection, and three on a cold one. So a box keeps 144 warm (`--warm-peers`): its site-mates,
a box in each of the 16 nearest sites, the far sites for which it is its site's **gateway**, and then the nearest others.
