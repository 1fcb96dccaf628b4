# The last hop, idle connections, and a burst of handshakes

## Riders' sockets

Every benchmark had given riders a perfect link. On one of 60 ms, 1% loss and 30 Mbit/s, a read of 256 KB had a p99 of 1,747 ms.
Cubic takes each random loss for congestion. An independent study tried each change alone: BBR gave 335/634 ms (p50/p99), a first window of 32 packets 275/912, and
16 KiB of unsent bytes took a small read beside a download from 579/1206 to 340/575. The shorter least timeout's own gain is unproved.

| 1,000 samples, p50/p99 in ms | 256 KB | 5 KB | 5 KB beside a download (9% of packets ran late) |
| --- | --- | --- | --- |
| a box, as installed | 328/516 | 63/347 | 313/533 |
| with the guide's route | 275/466 | 62/333 | 276/505 |
| nginx | 332/1670 | 62/345 | 287/854 |
| nginx with that route and BBR | 276/498 | 62/339 | 273/481 |

BBR paces with timers, which a proxy on the same rack would pay for and not need. So the handshake's round trip decides. That saving was not measured.
The lab's `--radio` gives any workload such links.

## Idle connections

A box with 10,000 connections, 500 handshakes and 5,000 reads a second had a p99 of 119 to 493 ms on two cores. It collected 26 times in 15 s, for 236 ms each,
and scanned a stack for every idle connection.

An idle connection is now a ticket in one epoll set. Parking every one at once would add a hand-over between threads to each read of a quiet box, so 64 may
keep their goroutines for up to half a second. The collector's slack is twice what it scans, where it was half, within a quarter of the free memory.
Half of the free memory was tried first: it took a box of 300 MB to 255 under attack, from 215.

With both changes, the p99 was 5.3, 2.7 and 2.6 ms, in 253 to 269 MB. There were 9 collections, of about 80 ms. A burst of 5,000 handshakes, of which 42% had failed, was served in 2.4 s with none failing.
In that second connected riders' p99 was about 430 ms, in both runs. That was not traced: a batch may grow to 1,024 handshakes.

## The attack that failed now and then

`TLS unread answers` failed once in CI. Logging each verdict's margin showed that it had always been narrow: riders give up after 2 s, and their p99 was 1.2 to 1.9 s whenever the test's process was warm.
Those who failed had all asked in the first 0.3 s. There were three causes.

- **Riders who came just after the burst went to the back of the line.** A pass was given only at the moment of accepting, and passes were earned by turns that had yet to be taken.
  Now the line is served from both ends, which also removes the second lobby. Serving the last first always would bury the middle of a burst under strangers who return, so it takes half the turns only once arrivals have ebbed.
- **The box lost half of its CPU for a second.** Its threads were runnable and not running, while the other two boxes of the lane compiled the service on four threads each, at full priority.
  A box that was held to two threads reckoned its workers' share from all eight cores. A container's quota would do the same.
- **Each stranger was sent 256 KB more than it took.** The short unsent queue alone gave the second row.

| riders' worst p99 in ms, on eight cores of a quiet 32-core machine | `TLS unread answers` | `TLS reads that wait` |
| --- | --- | --- |
| before | 598 to 2,000; 1 run of 36 failed | 841 to 1,846 |
| a short unsent queue (12 runs with a warm process) | 1,193 to 1,668 | |
| all three (12 runs) | 281 to 695 | 798 to 1,679; the median 1,080 |

**What is left is TLS.** In the second attack's first second, 63% of the CPU is in `crypto/tls`, and 13% in the collector. So 4,000 handshakes are a second of two threads, and someone must be last.

In three runs of all 24 attacks in four lanes, no rider failed. `TLS reads that wait` had 905 to 1,285 ms, and the others 529 at most. The highest peak was 256 MB of 300.
Giving the last in line its turn only if it had come after the burst, and not at its end, changed nothing: 488 to 1,129 ms against 600 to 1,484, in six runs each.

A later profile of that attack found nothing to take out: the key exchange 41%, the rest of TLS 27%, the collector 11%, the requests 15%, and the line 3%. The margin is as it was.

| only reasoned about | why not |
| --- | --- |
| A line for each shape of ClientHello | It would pass the test, whose strangers happen to offer other protocols than its riders. A real stranger copies a browser's. |
| Close evicted sockets late, so that their clients return later | It does nothing for the first wave, which sets the p99. |
| No post-quantum key in a flood | It saves a seventh, and lets any stranger switch that off. |

## A hit, flat out

CPU for a read over HTTP/2 on two cores, over that of nginx 1.31 with a current OpenSSL, as the median of three runs:

| 1 KB | 1 KB, 8 streams | 16 KB | 64 KB | 1 MB | 58 KB, Zipf over 600 names |
| --- | --- | --- | --- | --- | --- |
| 1.14 | 0.75 | 1.03 | 0.93 | 0.97 | 0.98 |

The aim was 0.8, and is missed. Over 19,900 names, in their first 6 s, it was 1.22. In the last column, Go's AES-GCM is 26%, the kernel 27%, and copies 13%, of which the first, 8%, loads the chunk from memory and can't be saved.
A record layer of our own would save the other 5%. Only AES with the VAES instructions, which Go lacks, would save another 13%.

## The details, as built in 0.4.0

### Riders' sockets

A radio loses packets at random, so a box asks for BBR, unless the client is under 0.5 ms away. It keeps the kernel's queue short, so a small answer can pass a download.
