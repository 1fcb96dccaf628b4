# The express lane

On `net/http`, a box served an object that it held at half the rate of an nginx cache hit, and at 30 reads a second each
read woke its threads six times where nginx woke once. The second matters more: most boxes are quiet, and a wake-up is
part of somebody's wait. Our own handler was 1.3 µs of about 28 ([http-door.md](http-door.md)), so the cost was the
server's.

## Options

| | |
| --- | --- |
| `net/http` alone | Measured: commit bf57728. It starts a goroutine and moves several deadlines for each request. It still serves everything but plain reads. |
| `fasthttp.Server` for all of HTTP/1.1 | Not built; we read its loop (v1.80.0). It answers `Expect: 100-continue` before the handler runs, moves deadlines for each request, and does not say when a client has gone. Uploads and services would each have needed a second implementation. |
| fasthttp's parser in a loop of our own, for plain reads only | Measured: commit bafd211. **Kept.** |

A connection begins in the lane (`internal/httpd/express`). At the first request that is not a whole, bodiless `GET`
or `HEAD` of an object, it goes to `net/http` with that request unread, and stays there. So does HTTP/2. Both ways lead
to one function, `web.read`. Two parsers on one port invite smuggling, so a fuzz test holds that whatever the lane takes
has the same meaning and the same end for `net/http`; 2.5 million tries found no difference. The price is 620 lines, and
0.5 MB of binary.

What the lane leaves out: the idle deadline is moved only once it has passed; a write gets a deadline only if the kernel
didn't take it all; nothing watches for the client's leaving until something waits on the context; and header and body
leave in one call, under TLS too.

## Flat out

`tidewater-lab hit --flood 3s --server-cores 2,4 --client-cores 8,10,12,14`, on a quiet virtual machine (AMD EPYC, 32
cores), with nginx 1.22. Each figure is the box's rate over that of nginx just before it. nginx made about 105,000 and
55,000 reads a second, and with TLS 67,000 and 16,000. wrk keeps no cookies, so the box also makes a new one for every
answer, which nginx is spared.

| 64 connections | 1 KB | 64 KB | TLS, 1 KB | TLS, 64 KB |
| --- | --- | --- | --- | --- |
| `net/http` | 0.49, 0.45, 0.44 | 0.58, 0.58, 0.55 | 0.63, 0.59, 0.55 | 1.13, 1.21, 0.93 |
| the same, on a second machine | 0.45, 0.48, 0.53 | 0.53, 0.57, 0.56 | 0.60, 0.60, 0.61 | 0.94, 1.16, 1.03 |
| lane, first machine | 0.84, 0.78, 0.84 | 0.93, 0.88, 0.81 | 1.19, 1.23, 1.19 | 1.90, 1.92, 1.92 |
| **lane, two locks fewer (251e8be), second machine** | **0.92, 0.94, 1.23** | **0.89, 0.96, 0.65** | 1.22, 1.22, 1.47 | 1.98, 1.67, 1.89 |
| median p99 there, ms: nginx / `net/http` / lane | 1.7 / 6.0 / 4.6 | 1.8 / 8.3 / 5.6 | 9.9 / 7.9 / 6.1 | 7.2 / 12.3 / 9.5 |
| median CPU there, µs a read: the same | 18.5 / 37.5 / 18.8 | 35.4 / 59.9 / 37.8 | 28.3 / 43.0 / 21.1 | 125 / 110 / 59 |

The 1.23 and the 0.65 are from one run, in which both servers' CPU for a read jumped by up to 70%: trust neither. The
two locks' gain is not proven. On one machine, at 1 KB, it was 91,700, 93,500 and 85,800 before, and 90,500, 102,200 and
87,400 after. Single runs of 1 to 4 s on an overloaded machine gave the lane 0.70, 0.96 and 0.95 at 1 KB, and 0.89 at
64 KB.

**With more connections, and two threads, the box fell short of our target of 0.8 at 1 KB**
(`--connections 256 --flood 2s`):

| 256 connections | 1 KB | 64 KB | TLS, 1 KB | TLS, 64 KB |
| --- | --- | --- | --- | --- |
| `net/http` | 0.36, 0.42, 0.46 | 0.55, 0.51, 0.54 | 0.67, 0.69, 0.84 | 1.05, 1.04, 1.21 |
| lane | 0.69, 0.65, 0.68 | 0.76, 0.83, 0.87 | 0.95, 0.98, 1.04 | 2.08, 2.07, 1.93 |

The CPU for a read hardly changes, but the box uses only 1.4 of its 2 cores. I guessed the collector, but with
`GOGC=2000` the wait for a core was still there (one run, 64 connections, a busy machine). An execution trace showed the
two threads taking turns of 4 ms, a kernel tick, after one had slept. `/proc/PID/task/*/schedstat` agrees: in 3 s they
ran for 4.5 s, and waited for a core for 1.7 s. So the kernel wakes one on the other's core. Given eight cores to choose
from, the same two threads waited 0.01 s, and made 93,000 reads a second instead of 71,000, with half the p99. We did
not pin threads to cores, which would hurt wherever a box shares its machine. Whether a real two-core machine does this
is untested.

### A third thread
The threads sleep because only one may poll at a time, and with hundreds of connections to report, that outlasts the
other's spinning. That is our reading of where they stopped; what follows was measured. Three runs each at 256
connections, on quiet machines, over nginx's rate:

| | 1 KB | 64 KB | |
| --- | --- | --- | --- |
| two threads | 0.63, 0.68, 0.66 | 0.71, 0.80, 0.69 | |
| a busy connection yields instead of polling | 0.77, 0.70, 0.71 | 0.93, 1.01, 0.93 | A worse p99, and 0.76 to 0.93 at 64 connections |
| `GOGC=3000` | 1.01, 0.74, 0.67 | 0.85, 0.69, 0.77 | The 1.01 is a slow nginx |
| loops of the lowest priority, so that no core halts | 0.50, 0.51, 0.51 | 0.55, 0.50, 0.52 | Both threads then stay on one core |
| **three threads on the two cores** | **0.98, 0.94, 0.81** | **0.92, 1.05, 0.89** | Kept, for a machine of exactly two cores |

With three, the rates at 64 connections were 1.13, 0.91 and 1.01 at 1 KB, and 0.93 to 0.94 at 64 KB. A read at 30 a
second cost the same as before, within the noise. The p99 at 256 connections is still about twice nginx's.

### Why the p99 is several times nginx's
With three threads on two cores, one is always off its core for a kernel time slice, and the read that it was serving
waits with it. Single runs of `tidewater-lab hit --flood 1s --trickle 0s`, plain HTTP, on cores of their own in a busy
machine:

| | p99 in ms, box / nginx, 1 KB | 64 KB | rate over nginx's |
| --- | --- | --- | --- |
| as it is | 5.1 / 0.72 | 5.8 / 1.2 | 1.14, 1.31 |
| `GOGC=2000` | 5.4 / 1.0 | 5.9 / 1.9 | 0.74, 1.26 |
| two threads | 1.5 / 0.70 | 4.7 / 1.5 | 1.14, 1.29 |
| one thread | 2.1 / 0.62 | 2.9 / 1.3 | 0.47, 0.77 |
| asking the kernel for slices of 0.1 ms | 4.8 / 0.76 | 5.5 / 1.6 | 0.86, 1.62 |
| `sched_yield` between reads, once in 4 | 2.4 / 0.85 | 2.8 / 1.3 | 1.10, 1.38 |
| once in 8 | 2.5 / 0.77 | 3.0 / 1.5 | 0.81, 1.54 |

Yielding between reads halves the p99, and still misses twice nginx's. It was not kept, because it also yields to
whatever else wants the core. Beside two busy processes at the priority of a service's workers, the box made 46,000 and
26,000 reads a second with it, and 79,000 and 53,000 without. (nginx's own rate fell by a third between those two runs.)

## At 30 reads a second

`tidewater-lab hit --flood 0s --trickle 11s`, same machine as the second above: one read at a time over 60 connections,
whose opening is included. The box is a voter, and its background work (3.3 to 3.8 wake-ups and 118 to 154 µs in the
time of one read) has been subtracted.

| | wake-ups a read | CPU, µs | p50, µs | p99, µs |
| --- | --- | --- | --- | --- |
| nginx (beside the lane) | 1.2, 1.2, 1.4 | 168, 164, 188 | 320, 304, 340 | 443, 471, 477 |
| `net/http` | 6.5, 6.6, 6.3 | 396, 331, 429 | 390, 324, 412 | 584, 493, 612 |
| lane | 2.1, 1.9, 1.9 | 175, 201, 204 | 312, 292, 335 | 460, 453, 518 |

A read costs ten times the CPU that it does flat out, for nginx too. And a voter's background work wakes it more often
than 30 reads a second now do.

Half of what was left after the goroutines and timers was Go's monitor thread, which any ordinary system call wakes. The
lane's sockets never block, so on Linux it makes its two calls raw. One run of 30 s each, on a busy machine, net of
background: `net/http` 7.8 wake-ups and 502 µs; the lane with ordinary calls 3.4 and 303; with raw ones 1.5 and 180;
nginx 1.1 and 142. A read that opens a file, sets a timer or starts a goroutine pays for those wake-ups again. These
figures are for a chunk that is in memory.

## Left as it is

In a profile at 1 KB, system calls are 62%, parsing 5%, choosing the version and finding the bytes 10% (counting demand,
under its lock, is 2 of those), and allocating 1%. A hot read still takes two short locks (the memory's and the
placer's) and makes about four small allocations. It also makes a second read call that finds nothing. Skipping that
safely means serving from inside the runtime's read callback, where closing the connection would block until the answer
was over.

With 2,000 idle connections a box went from 8.5 to 38 MB of PSS, against 48 MB on `net/http`. Neither had given that
back 12 s after they closed: the box tidies up after allocating, not after freeing.
