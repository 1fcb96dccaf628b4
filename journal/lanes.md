# Several TCP connections, or QUIC

## The problem

A pair of boxes had one TCP connection. On separate machines with cubic and 0.5% loss its window stayed at 6 to 10
packets, and 38% of a busy site's cold reads passed a 10 s timeout. nginx, with a connection for each request, failed
none. After a pause, 256 KB took five round trips. Our own links had hidden all this, since they relayed streams and
lost nothing.

## How it was measured

`go run ./lab/pairs -tcp stock -pairs 2`, and `-tcp tuned`, as of `903b918`: the rig has since been removed.
One box reads 256 KB from another, 40 ms away behind
100 Mbit/s, over the lab's [packet links](../docs/reference/links.md). Beside it a pair does the same by plain HTTP with
a pool of connections, as a cache would. *Idle* is a read every 2 s, *busy* ten a second, and *bulk* three a second
beside a download that keeps 2 MB asked for. The wait is for the first 64 KiB. Each figure is from one run of 20 s, with
about 390 busy reads, 110 beside bulk and 20 or 30 idle ones, so **a p99 is one of the worst few reads, and can double
from run to run**.

## The rivals

Both are in commit ca812f4, behind one interface (`-systems mesh,quic` there). QUIC is quic-go v0.66.0, with a stream
for each message and the classes as its priorities. Stock TCP, busy reads, wait p50/p99 and finish p50/p99 in ms:

| link | HTTP pool | QUIC | lanes |
| --- | --- | --- | --- |
| clean | 46/145, 63/244 | 46/68, 62/88 | 46/68, 62/104 |
| 0.5% loss | 126/248, 453/870 | 155/514; **375 of 393 timed out** | 46/134, 97/180 |
| 2% loss | 247/659, 983/2,083 | **all timed out** | 98/335, 141/424 |
| 20 ms jitter | 62/191, 120/310 | 63/84, 90/239 | 62/86, 79/141 |
| a rival download | 63/235, 136/438 | 89/138, 186/3,840 | 61/145, 105/202 |

QUIC removes the wait behind a lost packet, but that was the smaller trouble. Its streams share one window, and quic-go
has only Reno, so at 0.5% it carried 3 Mbit/s of download where lanes carried 78. On a clean link beside bulk it had the
better tail (p99 95 ms; lanes had 153 and 463 in two runs). Several QUIC connections would have cured the window as
lanes do, at three times TCP's CPU for each byte by an earlier measure, with no BBR, and with no way through a SOCKS
proxy. That was not built. **Lanes stay, and QUIC was removed.**

## The rest of the figures

Wait p50/p99 in ms, and the download's Mbit/s. Each cell is lanes, and then the HTTP pool.

| link | stock, idle | stock, bulk | tuned, busy | tuned, bulk |
| --- | --- | --- | --- | --- |
| clean | 86/87; 124/126 | 78/**463**, 89; 100/211, 75 | 46/71; 46/68 | 107/261, 89; 59/377, 75 |
| 0.5% | 46/99; 126/373 | 48/128, 78; 125/371, 9 | 52/116; 52/106 | 72/168, 86; 70/343, 72 |
| 2% | 84/124; 245/531 | 85/182, 31; 247/451, 4 | 87/152; 85/336 | 118/232, 82; 88/296, 66 |
| jitter | 119/125; 164/170 | 86/118, 90; 76/223, 68 | 60/85; 62/90 | 130/284, 86; 73/260, 71 |
| rival | 152/183; 230/268 | 84/310, 72; 90/293, 59 | 96/213; 100/260 | 137/**226**, 78; 83/133, 58 |

After a pause on a clean stock link, 256 KB takes 134 ms, a little over three round trips, against the pool's 208. No
read by lanes failed. The tuned figures are from just before the last change to padding, and the pool's from an earlier
run.

Beside a download a small read still meets the link's queue, which no choice of connection avoids. Only the reader can
keep that short, by asking for less at once.

## Wrong guesses

- **Treating BBR like cubic.** At first every lane got a quarter of a round trip's worth, and the rest spilled over.
  With BBR that lost to the pool: 66/262 against 52/106 at 0.5%. A paced connection takes its speed from what it has
  carried, so I put it down to thin shares making slow lanes. Now a paced lane takes a whole read, its start and then
  its rest.
- **Giving bulk every lane that had room.** On a clean link the windows added up to more than the queue, and small reads
  had a p99 of 587 ms. Holding back only once the round trip had grown came too late (537). Now bulk keeps to 256 KB of
  windows unless they are small and the round trip is not growing. With BBR it
  [has no such limit](pacing.md#the-rivals).
- **A shorter retransmission timeout** (`TCP_RTO_MIN_US`, 40 ms). Of 20 cells about as many got worse as better, and it
  needs a very new kernel. Left out. A packet of one byte after each write on a lossy path does that job anywhere. What
  more of them gain is [measured apart](pacing.md#the-tail-under-loss-was-a-timeout).

## Waking once for a chunk

A chunk comes in 45 packets, and each few woke the reader. It now tells the kernel how many bytes are sure to follow
(`SO_RCVLOWAT`), which means following TLS's record headers. `tidewater-lab hard-links`, one run each, four at once: the
boxes took 18.8 s of CPU with it and 21.1 without on stock TCP, and 20.8 and 25.6 on tuned.

In a profile of 30 boxes on stream links (`generate rush --boxes 30`), writing to other boxes was 10% of the boxes' CPU
and reading from them 10%, handlers apart. Two thirds of the writing is `sendmsg` itself. Writing from the sender's
goroutine could save under 2%, and would encrypt under the sender's lock, so it was not built. Go's monitor thread took
17%. Ordinary system calls rouse it, and one that every client's read could make (`TCP_INFO`) no longer does.

## One way at every size

The mesh used to change its ways at 161 boxes and at 640 sites. Now one plan serves all sizes: sites that are not yet
measured fill whatever room is left, so a small network comes out fully connected. A box outside the plan is reached by
relays, a plan is kept for a time in proportion to the network's size, and neighbours are always asked for theirs.
`TIDEWATER_WARM_PEERS=4 go test -tags faults -run 'ShortStorm|CopiesThatHaveMoved' ./lab/faults` makes most boxes
strangers to each other, and passed.

The price of all this is code: the mesh grew from 2,700 lines to 3,500.

## The details, as built in 0.4.0

One TCP connection starts slowly, and everything on it waits for each lost packet. So on Linux, when the round trip is 4 ms or more and there is no proxy, a box asks for BBR, which a stock kernel refuses
until it has [these settings](../deploy/90-tidewater.conf). It also opens more connections, called *lanes*, while someone is kept waiting: up to 256 in all.
