# h2-unread-on-a-starved-box: unread HTTP/2 answers took a starved box past 300 MB

**Found by** the independent reviews of `903b918`.

**Showed.** The strangers' attack passed 13 of 13 on a quiet machine. Beside eight busy loops on four cores it failed 3 of 3, once at 335
MB.

**Cause.** A stream was charged only once its handler ran, and an evicted connection went on opening the streams that TLS had already read.
A box that was short of CPU began them faster than the evicted ones could end.

**Fix.** A stream is charged at its first frame, and an evicted connection opens no more. While a port is evicting requests, the streams
beyond eight on a connection take turns, 1,000 a second in all (`connlimit/pace.go`). That left the strangers as small as an honest large
call, and 3 of 234 of those were evicted, so a connection that takes turns and finishes nothing now goes first. The attack lists the
machine's stalls, and its limits are as they were.

**Test.** `TestWhileRequestsAreEvictedAConnectionsFurtherStreamsTakeTurns` in `internal/httpd/connlimit`, which fails without the fix. All
22 attacks pass on four quiet cores. In 15 starved runs of the three with unread answers, three of them on one core, the peak was 125 to 156
MB. The code just before had 130 to 221 MB in ten, so the 335 MB was not seen again to compare with.

On a machine that is only busy, the attack `readers who do not read` failed too, in the whole check of `da00ea83`: 3 of 237 large reads got 503, where 2 are allowed.
[It has done so before](../strangers.md). The other 21 attacks passed. [One way to that 503 has been mended.](small-read-buried-in-the-queue.md) On two cores that attack still failed 3 runs of 8 before that, with no 503:
calls timed out, or a rider who had stalled was evicted in mid-answer with the strangers. Evicting by what an answer has left to send was only reasoned about. It would have strangers
who ask for little evict every honest film.

**Cost.** While a port is evicting requests, a stream beyond eight on its connection may wait up to 2 s.

**Left open then.** Riders still timed out there, calls first, since workers run at a lower priority than the busy loops. Starved, `HTTP2 unread
answers` failed 3 runs of 9, and the other two failed all 6. Raising that priority [only moves the loss to reads](../strangers.md#what-still-fails).
`TestStrangersDoNotStopTheRidersOfAStarvedBox` in `lab/faults`, run with `-starved`, shows it and is expected to fail. Beside eight busy
loops on four cores the peak was 149 MB, and 67 of 229 small reads and 186 of 230 small calls timed out. In a later run it was 153 MB, 1 of 231 and 171 of 229.

With everything on four cores, the last whole run passed 21 attacks, and failed `TLS reads that wait`: 23 of 447 calls timed out. Its strangers bring over 2,000 handshakes a second.
Raising the workers' priority was tried against that, five runs each, and not kept. It failed 3 runs at their niceness of 10, 2 at 5, and 1 at the box's own.

Twenty of the attacks passed four runs of four, on six cores of a busy machine, and are now in `.ci/run`. Two are not. `TLS reads that wait` failed 1 run of 3 by timeouts, while it was being profiled: its 4,000 strangers
are a queue of over 2 s once the box makes under about 1,500 handshakes a second. `HTTP2 unread answers` failed 1 run of 6, probably beside a compiler, when the rider's kept connection was broken off with six reads on it.
It also failed 1 of 4 beside four busy loops, by timeouts. A log of evictions showed strangers going after only 50 ms, when they hold about as much as one honest large call. No fix for either was tried.

**Attack.** An independent tester ran `HTTP2 unread answers` once, on three cores of a busy machine, and it passed at 128 MB with no read or call
lost. The starved form was not run.

**With [the new front door](../front-door.md)** all the attacks passed one run on four cores, the two above included, with no rider failed.
In a second run, on a busier machine, `TLS reads that wait` failed: at 1,670 connections a second, 10 of 440 new reads and 69 of 435 calls timed out.
Starved, the box peaked at 145 MB and failed no read. But 125 of 225 small calls and 177 of 225 large ones timed out, so that part was still open.

## Mended

| on four cores beside eight busy loops, each row adding to the last | large calls that timed out, of 230 |
| --- | --- |
| before | 106 |
| *not kept:* at most two workers busy at the box's priority | 31, 0, 74, 160, 65 |
| workers keep the box's priority while they use under a quarter of the cores | 132, 50, 42 |
| pipes of 256 KiB, so that a call keeps its worker for one round of the box's scheduler, and not eight | 1, 2, 0 |
| a connection's reads are answered 16 at a time, and a frame that is split gives none a goroutine | 0, 0, 0, 0 |

The test now fails if riders time out. All the attacks run without `GOMEMLIMIT` again: the box is shown a machine of 300 MB, and peaked at 249.
