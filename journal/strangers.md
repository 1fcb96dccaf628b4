# Strangers, and writers who leave

## Clients who hold a box up

An independent check locked every rider out with reads that wait, blocked services with idle POSTs, and took a box to
1 GB with readers who don't read. Each of those had met a limit of its own: so many connections, calls or large bodies.
A limit that refuses the newcomer is won by whoever came first and does nothing. A limit for each address would lock out
a venue behind one NAT.

So there is one rule (`internal/frontend/crowd`). Each connection has an account of the memory that it holds, and of how
far behind it is. A port that is short of room evicts the worst. The limit on large bodies is gone, and a call takes its
slot only when its client can no longer make it last.

`go test -tags faults -v -run Strangers ./lab/faults`: 12 s of each attack, from the riders' own address. An evicted
stranger is back in a second. Five kinds of rider ask about 1,100 times in all, and give up after 2 s. One run each, on
a very busy machine (a load of 40 to 90 on 16 cores).

| attack | before: riders failed | peak MB | after: riders failed | peak MB |
| --- | --- | --- | --- | --- |
| 12,200 waiting reads | 91% | 352 | **21%**, see below | 169 |
| the same, outside the express lane | 81% | 474 | 2 | 181 |
| 12,200 waiting calls | 66% of calls | 261 | 0 | 180 |
| 32 idle POSTs | 92% of large calls | 95 | 0 | 104 |
| 4,096 idle POSTs | 99.8% of calls | 215 | 0 | 153 |
| 100 POSTs of 7 MB that then trickle | all large calls | 478 | 0 | 258 |
| 2,000 long headers that never end | 0 | 985 | 0 | 163 |
| 60 callers who don't read 4 MB | 0 | 182 | 0 | 259 |
| 8,000 readers who don't read | 5% of large reads | 445 | 2 | 250 |

The 21% were nearly all calls, at a load of 90. We take that for starved workers, which run at a lower priority than the
box, but did not prove it. With nothing changed and a load of 58, none failed. On cores of their own, and comparing 16
connections to choose a victim where it had been 64, no rider failed under the waiting reads (167 MB), and one under the
readers (288 MB). That one, like 2% of large reads in an earlier run, was a 503. The readers' peak leaves little slack.

What failed on the way:

| tried | what happened |
| --- | --- |
| By age within half a second, and by bytes times age after that | A flood of large requests turns the crowd over faster than that, and age alone then picks riders: 11% of large calls failed. Now the victim comes from the size that holds most in all. |
| Admitting each connection in a goroutine of its own, to keep the kernel's queue empty | Thousands began at once and evicted each other unread: up to 37% failed. Now they wait in a queue where each costs only a file. |
| Slowing admission whenever the victims were young | With long headers the queue itself took over 2 s, and up to 63% failed. It now slows only for victims of an honest size. |
| Counting time that a request waits for the box | Calls that were running lost to strangers of their size: 5% failed. |
| The accounts alone, for memory | Peaks of 357 to 464 MB. The collector was paced every 5 s, and is now after each cycle. And gob kept a buffer as large as the largest message for each worker. |

Evicting costs about 140 µs of CPU for each connection that comes back, so strangers who return without a pause are a
flood of CPU, which this doesn't answer.

## By TLS and HTTP/2

The test now has nineteen attacks, nine of them over TLS. What changed for them:

- An HTTP/2 request is charged for its stream, and for the megabyte of body that its client may send unasked. A sealed
  copy is charged beside the bytes that it was made from, and an answer lets go of its first piece. The riders' port has
  80 MiB, not 96.
- net/http's idle timer is off. In HTTP/2 it kept the buffers of a broken connection alive for five minutes.
- **A body was charged as a header**, at 16 times its size, if it came before its handler began. An honest call of
  200 KB then looked like a stranger's, and 6 of 238 were evicted. Now no more is charged so than a header may have.
- **Headers of 3,500 lines** took 57% of a box's CPU. With the handshakes, newcomers waited over 2 s, and 3 to 74 of 238
  large calls failed in four runs. An HTTP/1.1 header may now have 256 lines. So that attack is now refused at once, and
  another, of 250 long lines, takes its place against the memory.

Then, in one run of all nineteen on 8 shared cores, one request of about 22,000 failed: a small call, under the waiting
reads.

| attack | peak MB: plain | TLS | HTTP/2 |
| --- | --- | --- | --- |
| reads or calls that wait | 164 to 169 | 154 | 171 |
| answers that nobody reads | 192, 212 | 169 | 173 |
| bodies that stop, trickle or wait | 108 to 217 | | 193 to 230 |
| headers that never end | 108, 118 | 93 | 185 |

## Writers who leave

`ffmpeg -f hls -method PUT` sends each object and closes. net/http takes that for a client who has given up, so nothing
was stored. Finishing the publish regardless is the easy part.

- **Order.** Ten playlists are then in flight at once. Putting all writes of a name in line would let one slow publisher
  hold up its rivals, so two writes are ordered only if the client of either has left (`internal/api/writes`).
- **One connection** (`-http_persistent 1`). The first answer to a closed socket fails, and net/http drops the requests
  behind it. With that error hidden, 6 of 10 playlists were published: the rest were still in the sender's kernel when
  the reset came. With a larger receive buffer for a client that has shown a token, all were.

The same step before the commit checks the token again, since a client chooses how long its request stays open.
