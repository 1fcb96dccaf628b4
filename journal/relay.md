# Shaping links without root

*The relay still carries `dev` and, by default, the lab. It hides what TCP does, which [packet links](packet-links.md)
show.*

Every figure about Tidewater is measured over these links, so an error here is an error everywhere. The aim was round
trips within 1 ms or 10% and caps within 10%, at 150 boxes and 500 MB/s, with no root and no netem, and with CPU left
for the boxes. [docs/reference/links.md](../docs/reference/links.md) says what came of it.

## Goroutines or an event loop

The obvious relay is four goroutines for each connection, sleeping until each piece is due. I measured the sleep before
building on it: in an otherwise idle process, `time.Sleep` for 0.5 to 2.5 ms was late by **0.56 ms at the median and
1.08 ms at p99**. A round trip has two such sleeps at least, so 2 ms would have become about 3, and the error would have
depended on how busy the process was. Go's poller waits in whole milliseconds. So the relay is a plain loop on epoll and
a timerfd, which was late by 0.03 ms at the median.

One process can't do it either. A full mesh of 150 boxes is 11,175 connections at two files each, and a process here may
have 20,000. So the relay is several copies of the calling program, each carrying the outgoing connections of at most 20
boxes. A link is shared by all of them, so its whole state is two numbers in shared memory, moved by compare-and-swap.
Cuts and counts go over a pipe: they are rare.

## How a link queues

These three were only reasoned about, and dropped:

1. *A token bucket at the sender.* It gets rates right, but a heartbeat doesn't wait behind a video. That would hide
   exactly the harm that a flash crowd does.
2. *Book every link of the path when a piece is read.* The far link is booked for 40 ms from now, and stands idle for a
   near sender meanwhile. Likewise a fast link stands idle behind a booking made for a slow one.
3. *Book each link on arrival, and stop reading when a queue on the path is long.* The queue shows only after the trip.
   A 1 Gbit/s sender 40 ms from a 100 Mbit/s uplink has 5 MB under way by then, which is a queue of 400 ms.

What stayed is two clocks for each link. `busy` is the real queue, joined on arrival. `promised` is charged when a piece
is read, and the sender waits while any link on its path is promised more than its depth ahead. Each connection has one
piece waiting, so they take turns. A piece moves on when its first 1,500 bytes are through, as packets would, so pieces
can be as large as 64 KB without a message paying for its bytes at every hop.

The depth of 50 ms for an uplink is a choice and not a measurement: it is the old rule of one typical round trip.

## What the measurement caught

The first run had every rate right and one delay wrong: a ping into a full uplink took **31.7 ms where 55 was meant**.
Promised bytes include those still on their way, some 40 ms off and some stuck in another full link, so the real queue
was short by that much. Worse, the error depended on who had started sending first. The arithmetic test had missed it,
because all its senders were equally far. Now a full link charges a little less while its real queue is under its depth,
and a little more while over, and `TestAFullLinkKeepsItsDepthWhenFarSendersJoinANearOne` covers it.

Reading the code again turned up a second. A short message skipped the senders' turn-taking only if its connection had
nothing else on its way, and on a full link a control connection always has. With 200 floods into one 100 Mbit/s uplink,
a message every 5 ms took **355 ms where 70 was meant**, which would have blamed the product for the relay's unfairness.
Now any connection with under 14.6 KB on its way and nothing more to send goes straight into the queue, as TCP's first
window would: 71 ms (`TestMeasureChatterBehindManyFloods`, one run of each).

## Figures

`go test -tags measure -run Measure -v ./internal/devnet/links`, on 32 virtual cores with a load average of about 2 from
other work. 150 boxes in 30 sites hold an idle full mesh. 500 connections send 60 KB messages at random times, 500 MB/s
in all, and six more send as fast as they can. Each run is 10 s. These are both runs that were made, either side of the
first fix.

| | asked | before the fix | after |
| --- | --- | --- | --- |
| round trip, idle, p50 / p99 ms | 2 | 2.25 / 2.49 | 2.27 / 2.68 |
| under load | 2 | 2.25 / 2.54 | 2.31 / 2.61 |
| | 5 | 5.25 / 5.56 | 5.31 / 5.66 |
| | 20 | 20.27 / 20.69 | 20.32 / 20.59 |
| | 80 | 80.25 / 80.49 | 80.33 / 80.60 |
| into a full uplink | 5 + 50 | **31.73 / 32.76** | 55.43 / 56.32 |
| four senders, 5 to 80 ms from one uplink, Mbit/s each | 25 | 25.0 | 25.0 |
| one connection inside a site | 1000 | 1000.2 | 1000.3 |
| what a slow flow leaves of a 500 Mbit/s uplink | 475 | 475.1 | 475.1 |
| carried, MB/s | | 694 | 698 |
| the relay's cores, idle / loaded | | 0.000 / 1.44 | 0.005 / 1.75 |
| its memory in 8 processes, idle / loaded, MB | | 64 / 92 | 64 / 92 |
| its lateness, p50 / p99 / max ms | | 0.02 / 0.11 / 1.0 | 0.03 / 0.12 / 2.7 |

The senders and probes here are goroutines, not boxes, and the machine had cores to spare.

**Without spare cores it is not accurate.** In a throwaway test, pinned to two cores with six spinning processes, a
20 ms round trip took 20 to 28 ms at the median and 30 to 38 ms at p99, and the relay reported a p99 lateness of 4 to
6 ms. So its own figure does give starvation away, but understates it: it counts from when a piece was read, and only
one way. The relay's threads ask Linux for short time slices, so as to run sooner on waking. In three runs each way that
cut the median lateness from 38-54 to 23-35 µs, and made no difference that I could see to the round trips. I had
expected more.
