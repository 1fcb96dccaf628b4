# Strangers, and writers who leave

## Clients who hold a box up

An independent check locked every rider out with reads that wait, blocked services with idle POSTs, and took a box to
1 GB with readers who don't read. Each of those had met a limit of its own: so many connections, calls or large bodies.
A limit that refuses the newcomer is won by whoever came first and does nothing. A limit for each address would lock out
a venue behind one NAT.

So there is one rule (`internal/httpd/connlimit`). Each connection has an account of the memory that it holds, and of how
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

## The 2% that were lost

`waiting reads outside the lane` once [lost 2% of its riders to EOF](overload.md), and the cause wasn't found. A log of
every eviction, set beside the failed riders' ports, showed it. All went in the attack's first second, unanswered:

- **Silent connections filled the port.** The strangers connect faster than they send. 6,826 that had yet to say a byte
  took all 80 MiB, at 12 KiB each, and the oldest were evicted at 0.3 s. Among them were riders, whose process was
  starved for 0.5 s between connecting and sending. A lost packet would do the same to a real one.
- **The box's own queue counted against the client.** A request that had been read, and waited for net/http to take it,
  looked idler than a stranger whose handler had begun.

Now a silent connection waits in a lobby (one epoll set, charged 1 KiB), and is begun only when it speaks. Until the box
has dealt with its first bytes, the wait is the box's. `TestARiderWhoIsSlowToSpeakOutlastsACrowdThatSaysNothing` failed
5 times of 5 before. `TCP_DEFER_ACCEPT` wasn't tried: it leaves the crowd in the SYN queue, which is shorter than the attack.

Runs of that attack on four cores of a machine with a load of 25 to 40, mostly alternating. Each has about 1,120 requests:

| | requests that failed in each run | runs over the limit | runs with EOF |
| --- | --- | --- | --- |
| before | 0, 3, 17, 3, 14, 0, 0, 15 | 4 of 8 | 1 |
| the lobby, taking turns with the queue | 9, 10, 8 | 3 of 3 | 0 |
| the lobby first | 100, 5 | 2 of 2 | 0 |
| the same, and yielding after 16 connections, not each | 0, 0, 22, 1, 1, 0, 0 | **1 of 7** | 0 |

**What is left is a second cause: timeouts.** About 10,500 strangers stand in the queue, and the box took 6,000 to 8,000
a second from it, so a rider's wait is near its patience of 2 s. That is CPU, with a flat profile. Serving the newest
first would bury the riders who came with the first wave, and wasn't tried.

One run of all twenty attacks on that machine failed four: this one (the 22 above), `readers who do not read` (3 of 227
large reads, the first with 503), and `TLS reads that wait` and `TLS unread answers` (15 and 12 requests, mostly calls).
In two more runs of those two, the code before lost 26 and 28 requests, and this code 10 and 1, with a peak of 246 MB
where the code before had 186. Some were EOF, presumably clients that stalled within the handshake, which the lobby
doesn't cover. None of this was run on a quiet machine.

## The large reads that were refused

`readers who do not read` still failed on a quiet machine with 8 cores: 10, 4, 4 and 5 of 236 reads of 1 MB got 503, and
2 may. We guessed that the gate's queue was full. A log of the gate's state every 50 ms showed that it never held half
of what it may, and was empty when riders were refused. The queue that stood was in the sockets:

- The box began about 2,800 of the strangers' reads in the first second, and fell further behind. Once a request had
  lain for a second the overload counted as lasting, and the gate refused whatever had lain for 200 ms.
- That is right: refusing cleared the backlog in about 0.3 s, where serving it would have outlasted a rider's patience.
  But it took the riders in that backlog too. Five of that run's six were refused then, and the last in a later wave.

The gate didn't know what a read asked for. Now it counts the reads that it would refuse by the power of two of their
size, and spares those that are among the smallest one in 32 (`internal/read/admission/sizes.go`). They enter or queue as
if the overload were a passing one. In a flood of one size nobody is spared, so the gate is as it was.

| only reasoned about | why not |
| --- | --- |
| The largest waiter gives way when the queue is full. | It wasn't full. |
| Spare what is under a fixed size, or far under the mean. | A flood of just that size is then never refused, and a few huge reads raise the mean. A rank bounds how many are spared. |
| Queue less in the kernel for a client who doesn't read. | It would only raise the number of strangers that it takes, and honest downloads would need more writes. |

Every run of `lab/faults/check -run 'TestStrangers/readers_who_do_not_read'`, on 8 cores of their own while the rest of
the machine was busy. The two builds did not alternate.

| | large reads that failed, of about 235 | peak MB |
| --- | --- | --- |
| before (the second run had the log) | **3, 6** | 186, 190 |
| after | 0, 0, 1, 0, 0, 0 | 186 to 188 |

No other rider failed. The one was not a 503 but a reset in mid-answer, presumably an eviction. In one run each, goodput
was 1.02 of capacity in the flood of one site and 0.70 in the flood that begins in a pause, and no rider failed under the
unread answers by TLS or HTTP/2.

Size is all that tells these riders from these strangers. Strangers who ask for 1 MB, or riders who are more than one in
32 of the late reads, would be refused together as before. A read that is already in the gate's queue is still dropped
after 0.5 s whatever its size.

## Two lines for newcomers

The timeouts that were left above came in one run of seven, which is too few to work with. With fewer cores they come every time:
`taskset -c 0,1 go test -tags faults -v -run Strangers/waiting_reads_outside ./lab/faults`. Those cores also carry the strangers,
the riders and three boxes.

The box then began about 5,000 strangers a second, at 190 µs each, and about a third of that was the collector. So 12,200 of them are a
queue of over 2 s, and the first wave alone is that long. No order of arrival helps, since riders come at the same times. Either each
stranger must get much cheaper, or they must be told apart.

They tell us themselves: a box holds a read for long only if it has `Prefer: wait`. The port already looked at a newcomer's first
byte, to see if it was silent. Now it looks at the first 2 KiB, and a request with that header goes to a second line. The lines take turns
(`internal/httpd/server/queue.go`).

| requests that failed, of about 1,100, on cores of their own in a busy machine | 2 cores | 3 cores |
| --- | --- | --- |
| one line | **190, 335** | **20** |
| two lines | 1 (EOF), 0 | 0, 0 |

| only reasoned about | why not |
| --- | --- |
| Begin patient requests slowly while the port is full. | It would end the churn, but honest patient riders would wait 10 s where they waited 1 or 2. |
| Keep an evicted stranger's socket open, so that it doesn't come back. | An honest client that is evicted must learn of it. And the first wave is as long as before. |
| Park a waiting read without its goroutines. | It also leaves the first wave, and needs a second way to serve a request. |

An honest rider who sends `Prefer: wait` stands with the strangers, as all riders did before. A stranger who spells the header
oddly, or sends it late, stands with the riders, and then nothing is gained. Nor is it under TLS, where the first bytes say nothing.

## Riders who were evicted in their handshake

`TLS reads that wait` failed on four cores, once by timeouts (153 requests) and once by evictions (10). The port holds about a thousand
such strangers, and replaces them in a third of a second. A rider whose handshake took longer than that was then the oldest of its size. A
phone's may well take longer.

A read that waits for a version beyond the ledger now counts as 2 s behind from the start, so it goes before any handshake. A merely
patient read doesn't, since honest clients send those.

| requests that failed, of about 1,100, in alternating runs | 4 cores | 3 cores | 2 cores |
| --- | --- | --- | --- |
| before | 2, **23**, 0 | | **593** |
| after | 0, 1, 0 | **52**, first by timeouts | |

**The timeouts are not mended.** The attack is 3,000 handshakes a second, which took 1.6 of the box's two threads, and cost the strangers'
own process much the same. Over half of that is TLS, and a quarter the collector. Leaving out the post-quantum key exchange in a flood would save
a seventh, and let any stranger switch it off. `TLS unread answers` also fails on two cores, and passed on four.

## Unread answers in HTTP/2

`HTTP2 unread answers` once [lost 11 large reads, and peaked at 313 MB](fault-check.md#after-the-ledger-began-to-name-holders).
On four quiet cores it passed four times, with peaks from 181 to 252 MB
and 0.8 of a core. On one core it failed every time, in the same way.

The 80 strangers open 100 streams each. The box made the first 64 KB of every answer ready, found itself over its memory, and evicted
them, and a second later they were back. So it began 8,000 large reads a second for nobody. Where that is all the CPU there is, the
handlers of evicted connections are still waiting to run, charged to no one, and a rider's large read queues behind them at each of its frames.

HTTP/1.1 has no such trouble, because a client that doesn't read has its next request left in the socket. HTTP/2 now has the like
(`internal/httpd/connlimit/backlog.go`). While 512 KiB of a connection's answers are untaken, each piece that it takes lets one more read
begin. A read waits at most 2 s, since a client may pause eight films and still want a page. One whose connection has gone is dropped unbegun.

| everything on one core | large reads that failed, of 230 | calls, of 460 | peak MB |
| --- | --- | --- | --- |
| before | 15, 58, 96 | 308, 315, 266 | 263, 483, 469 |
| after | 0 | 32 | 234 |

The calls still fail there. We take that for their workers, which run at a lower priority than the strangers' own process.

| only reasoned about | why not |
| --- | --- |
| Fewer streams on a connection. | A map's tiles and held reads need many, and cost little. |
| Hold back only while the port is short of room. | Idle connections stay until their room is needed, so a busy port always is. |

**A sibling was worse.** net/http sends an answer of under 4 KB after its handler has returned, when the request's account was already
closed. Each that nobody read kept a goroutine for free. A new attack, `HTTP2 short unread answers`, took a box to 405 MB with 200
connections, and none was evicted. The answer is now flushed while it is still charged, and the peak is 179 MB. That costs each HTTP/2
answer one more empty frame.

### What still fails

Three more runs at 52333b9, on four cores of a machine with a load of 38:

| attack | requests that failed, of about 1,150 | peak MB |
| --- | --- | --- |
| `HTTP2 unread answers` | 0, 0, 0 | 143, 149, 132 |
| `HTTP2 short unread answers` | **31, all calls,** 0, 0 | 202, 195, 198 |
| `TLS reads that wait` | 0, **84,** 0 | 166, 164, 143 |

The first failures were timeouts in both. Now that short answers are charged, their strangers are evicted and come back, which is 20,000 requests a second.
Two things were tried against that on two cores, three times each, where it always fails. Neither was kept, and the test was left as it is.

| | reads that failed, of 700 | calls, of 470 |
| --- | --- | --- |
| as it is | 0, 0, 0 | 299, 332, 329 |
| a short answer counts in the backlog, as the 36 KiB that it holds | 2, 16, 0 | 299, 308, 230 |
| workers at the box's own priority | 22, 33, 83 | 72, 126, 123 |

The first saved no CPU, since the read is a quarter of a stream's cost, and the rest is net/http's and the collector's. The second shows that
calls do fail for their workers' priority, and that raising it only moves the loss to reads. With it, `HTTP2 unread answers` on one core
peaked at 341 MB, so a box that is starved enough can still pass 300. A limit on streams while a port is evicting [has since been added](bugs/h2-unread-on-a-starved-box.md).

## Writers who leave

`ffmpeg -f hls -method PUT` sends each object and closes. net/http takes that for a client who has given up, so nothing
was stored. Finishing the publish regardless is the easy part.

- **Order.** Ten playlists are then in flight at once. Putting all writes of a name in line would let one slow publisher
  hold up its rivals, so two writes are ordered only if the client of either has left, now by [a fence](write-fence.md).
- **One connection** (`-http_persistent 1`). The first answer to a closed socket fails, and net/http drops the requests
  behind it. With that error hidden, 6 of 10 playlists were published: the rest were still in the sender's kernel when
  the reset came. With a larger receive buffer for a client that has shown a token, all were.

The same step before the commit checks the token again, since a client chooses how long its request stays open.
