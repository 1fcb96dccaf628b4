# HTTP/3

**Problem.** A rider moves to a new box every few minutes. On a link of 60 ms and 1% loss, its first small read there took 200 ms at the median and 579 at p99 in Chromium:
three round trips, which no tuning of TCP removes. An independent study found that only QUIC's early data did. The aim was 90 and 250 ms.

## Whose HTTP/3

| option | |
| --- | --- |
| quic-go's `http3.Server` (the prototype) | It reads a whole header before the port can charge it or thin its cookies, and makes an `http.Request` for each hit. |
| **quic-go's streams and QPACK, with the frames read here** | The rules for fields are HTTP/2's own, moved to `fieldlist`. |

## Early data

A rule about private buckets would race with the setting, at a box that is behind. So the port holds back any early request that *shows a token or a link*,
whatever it is of. What is left can only read what is public. A read that would ask an origin waits too, since that makes an entry in the ledger.
They wait for the handshake, and don't get 425, which costs the same round trip and needs the client's help.

Clearing `EarlyData` in a private name's ticket would not do: Go still tells the client that it may send early data, and it would send its link under a key that every box has.
So such a name gives no ticket.

## A write's fence

A write may replace only what came before its client left. Over TCP the kernel shows that, even for a client that was killed. Over QUIC a killed client says nothing, and a goodbye may lie
in the one socket, or in either of quic-go's two queues, while a box that was paused catches up.

| option | |
| --- | --- |
| 421 for writes (the prototype) | A service's `GET` may write too, and a browser that gets 421 forgets the offer. |
| Always be in doubt | Safe, but a write gets 503 whenever another has come since its connection was opened. |
| Wait until the box's own queues are empty | quic-go shows nothing of them, and this misses a client that was killed. |
| **Ask the client** | It costs a round trip. One answer does for every position up to it, so a quiet ledger costs none. |

quic-go has no ping that can be awaited. The box opens a stream of a reserved kind, and the client's `STOP_SENDING` is the answer. Chromium gave it for 130 writes in a row, each after a rival's, and so does quic-go.
RFC 9114 also lets a client just discard the stream. Such a one stays in doubt, and is sent away, so that its retry has a new connection's fence. Firefox, Safari and curl were not tried.

Every service's call had looked at its client twice, the second time under a lock that all calls share. Now only one that may write looks first, and none under the lock.

## Memory

An idle connection takes 64 KB, four times HTTP/2's, in four goroutines. quic-go doesn't say what it holds beyond that, and a frame of 128 bytes that follows a gap keeps a whole packet's buffer.
Charging each connection its windows' worst case would be tens of megabytes. So it is charged twelve times the bytes that it has received and no request explains, and its congestion window.
That is reckoned as bytes come, and by no timer. It is an estimate: a client that is written for the purpose can hide about 300 KB on each connection, in streams whose answers it acknowledges selectively.

## Overload

The check offers a starved site eight times what it can serve, in reads of 200 KB, with 16 to a connection. At least half of its capacity must still be of use. Over HTTP/3 it failed.

| | capacity, reads a second | of use |
| --- | --- | --- |
| the gate as it was, which lets a read go at its first bytes | 38 | 3 |
| a read keeps its place until it is sent, for 2 s at most | 42; 46 | 8; 12 |
| and counts as three | 37 | 5 |
| **it keeps its place, and a connection that is still sending gets no more** | 40; 29; 47 | 43; 35; 64 |

Sending is most of such a read's CPU, so the first guess was that the gate had only to count it. But the answers' heads came in 0.5 s and their bodies took over 7. quic-go's pacer sends ten packets at a time and sleeps,
and a late box wakes it once in 60 ms. So a few connections held hundreds of answers while the box showed little lag, and the gate opened further. The last row's two parts were not tried apart.
The first seconds of a flood still begin about 550 reads that their clients give up, before the gate has seen any lag.

Sending such a box's riders back to TCP was only reasoned about. It would serve more of them, but give each a handshake at the worst time, and a client with no TCP nothing.

## Strangers

Six attacks pass, with peaks of 98 to 206 MB of 300. Their riders go by TCP after 300 ms with no handshake, as Chromium does, and up to 5% did.
With no such way out, a burst of 2,000 handshakes cost 5 of 1,160 requests, and a p99 of up to 1.9 s: quic-go's line is of 1,024 packets, and drops the rest.

## The wait

| a returning rider's 5 KB in Chromium, at 60 ms and 1% loss, 1,000 samples | p50 | p99 |
| --- | --- | --- |
| HTTP/2 | 190 | 525 |
| HTTP/3 | 73 | 272 |
| the box's hello sent twice, to an address that a token proves | 73 | 268 |
| **to one that a ticket proves** | 73 | 228 |
| the same, with an attack on its cores; on shared cores | 76; 78 | 263; 276 |

The p99 lies at a cliff. Over 250 ms were 20 samples at first, 15 with tokens, and 10, 14 and 15 in the last three runs. So the aim was met in the one quiet run, by one sample.
What is left is probably the loss of the client's own hello, which no box can hasten. That was not traced.

By quic-go's source, 2% of riders lose one of the two datagrams of the box's hello. The client can then acknowledge nothing, and quic-go waits a fixed 200 ms, even if a token has told it the round trip.
An address that is not proven may be sent only three times what it has sent, which leaves no room for a copy. Only half of Chromium's returns had a token, probably because quic-go shuffles it with the ticket.
So the ticket has the address. A rider whose address has changed gets no copy, and a radio that loses packets in bursts may lose both.

With a Go client and tokens, 1,000 of 1,000 moves to another site's box used early data, at 68/252 ms against HTTP/2's 192/1,226. A read of 256 KB took 306/875 against 337/597, since quic-go has only Reno.

| the box's µs of CPU for a read, on loopback, median of three | 5 KB | 256 KB | a new connection |
| --- | --- | --- | --- |
| HTTP/2 | 46 | 379 | 769 |
| HTTP/3 | 117 | 1,598 | 1,278 |
| the prototype, on another day | 271 | 1,756 | 1,571 |

In Chromium, an offer by `Alt-Svc` was taken up at the next connection. When UDP was then blocked, the read in progress took 6.4 s and came by TCP, as did the rest at once. Its use of the DNS record was not tried.
