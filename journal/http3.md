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
