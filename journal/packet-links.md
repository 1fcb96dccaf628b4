# Real TCP between boxes on one machine

The [stream relay](relay.md) ends every connection at itself, so no box ever met slow start, a lost packet or a full
queue. On nine separate machines, 0.5% loss took the median wait for 64 KB to 7 s, where nginx's was 125 ms, and the lab
could show none of that. The aim was links on which nginx comes within 25% of those machines' medians, which carry 64
boxes at 4,000 reads/s and 300 MB/s, and which need neither root nor netem.
[docs/reference/links.md](../docs/reference/links.md) says what came of it.

## Getting at the packets

- *The kernel's own queues* (tbf, htb) can cap a link, but without netem nothing delays, loses or jitters.
- *A TUN device for each box* takes a system call for each frame, and `/dev/net/tun` is often open to root alone.
- *A veth pair and a packet socket*, which was chosen, needs only a user namespace. It moves 32 frames in a call, and
  stamps each with the time that it was sent, so a late reader adds no delay. The same cable takes clients' traffic,
  which a filter in the kernel keeps from the socket.

The first two were only reasoned about.

Frames keep their virtio-net header, so 64 KB of one connection crosses as one. It is cut where a packet is lost, where
a queue is full, and into pieces of 0.5 ms of the slowest link, so that acknowledgements come at the link's pace. I
expected that to make packets nearly free. It helps less than I thought: BBR sends a slow flow two packets at a time,
and under the load below frames averaged 4 to 6 KB. Each costs 16 to 24 µs, three quarters of it in the sending call,
where the kernel runs the receiver's TCP and wakes its process.

A namespace's default congestion control must be on a list that belongs to the whole machine, and cubic is not on it
where BBR is the default. A route's `congctl` is the namespace's own setting, so that is used. For `stock` it is locked.
Otherwise a box could ask for BBR wherever the machine happens to allow it, and a stock run would mean different things
on different machines.

## Against separate machines

    tidewater-lab hard-links --system nginx --unpaced --tcp stock --seed 1 --out plain-1    # seeds 1 to 3, and tuned

| nginx's median | separate machines | packet links, three runs together |
| --- | --- | --- |
| round trips for 256 KB on an idle link: cubic; BBR | 5.1; 1.5 | 5.2; 1.6 |
| 64 KB with cubic, in ms: clean; 0.5% loss; 2%; jitter | 48; 125; 251; 64 | 47; 126; 248; 65 |
| 64 KB with BBR, the same | 49; 55; 88; 65 | 61; **87**; 96; 76 |
| Mbit/s with cubic, the same | 91-96; 6.5; 1.9; 82-95 | 89; 5.6; 2.2; 83 |
| Mbit/s with BBR, the same | 87-96; 86-95; 72-93; 84-95 | 91; 87; 58; 84 |

**BBR's 64 KB under 0.5% loss misses the aim, by being 58% slower.** On a clean link it is just inside. BBR's speed
under 2% loss was 52 in three earlier runs, which is outside too.

Nothing was tuned to get these. The one change after the first run was a short download at the start of the warmup, on
the guess that the separate machines' connections had carried downloads before, and so knew the link's speed. It hardly
helped, since only one connection of nginx's pool carries it. With BBR, the waits for 64 KB fall into clusters, at about
46, 55, 61 and 87 ms, and a connection stays in one for many reads. With 0.5% loss it drifts to 87 ms: the median of the
first 120 reads was 62, 78 and 83 in three runs. I take the clusters for BBR's estimates of a link that it never fills,
but did not confirm that, or find why the separate machines, which made 78 to 156 reads, stayed lower.

Tidewater at `5201550` shows most of what it showed there. With BBR it pulled 48 Mbit/s under 0.5% loss (43 to 52
there), 12 under 2% (16 to 18) and 42 under jitter (38). Its collapse with cubic is milder here: a median of 244 ms
under 0.5% loss, against 7 s.

## Keeping up

    tidewater-lab generate rush --boxes 64 --rate 4600 --objects 4000 --warmup 8s --duration 15s --out rush
    tidewater-lab run rush --links packets --origin-mbit 10000 --system nginx --out run

These are single runs on 16 cores of a machine whose other half was busy. The first three had rates of 4,000 and 4,500.

| carriers | system | packets late at p99 |
| --- | --- | --- |
| 4, each with every fourth host | nginx | 8.2 ms. With a sudden start it was 60 ms, and reads failed. |
| 4, with the origin spread over all of them, each on a thread of its own | nginx | 0.72 ms |
| 8, the same, but as plain goroutines | nginx | 0.94 ms |
| 4 | nginx; Tidewater | 0.61 ms; 11.6 ms |
| 4, with the boxes at nice 10 | Tidewater | 4.1 ms |
| 8 | Tidewater | 2.9 ms, with the whole machine 75% busy |
| 8, with the boxes at nice 10 | Tidewater | 0.61 ms, with it 45% busy |
| 8, as kept | nginx | 0.47 ms |
| 8, as kept | Tidewater | 6.3 ms; 3.2 ms |

One carrier manages about 50,000 frames a second, and the origin alone sent more. So a fast host's cable now has a
socket at each carrier, and the filter divides its frames by destination, which keeps each connection in order.

The lateness with Tidewater came in the first seconds, when everything is cold and the cores were three quarters busy.
In their long rounds the carriers were on a core for only a quarter to a half of the time. I had blamed Go's scheduler,
but a thread for each carrier made little difference. Eight carriers were kept. Running the boxes at a lower priority
was not: it would move the wait from the links, where the lab reports it, to the boxes, where it doesn't. So **on 16
cores the aim is met with nginx, and missed with Tidewater.**

## The fault suite

Its first run on packet links found 940 reads that went backwards, all by clients that keep cookies. That was the test's
fault. The promise assumes one host name for all boxes, which loopback had given for free, and with an address for each
box the jar kept their cookies apart. The jar now takes every box for one host. With stock TCP and 0.5% loss, four
scenarios have been run, and pass: the short storm, a client that roams into a cut, news across a cut, and the long cut.
The rest have not been tried.
