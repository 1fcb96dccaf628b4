# The cost of a read behind the port

## The problem

At d1eb6364 a hit of 1 KB took about twice nginx 1.31's CPU, a mix over 20,000 objects was hashed again at nearly every read,
and no TLS session resumed at another box. No one change had slowed the hit since 2e81618. Its handler was 38% of the profile and flat:
cookies 8%, placement 3%, and the rest 2% or less each. The collector took 5% more, and three quarters of its work was the cookie jar's lists.

## How it was measured

The server has two cores, and `h2load` others, on loopback, with Chrome's headers and a settled jar. The site has 19,900 objects (750 MB), read
by Zipf's law with 0.9. The peer is nginx 1.31.1 with OpenSSL 3.6. A ratio is of reads for each second of CPU, over nginx's, in turn with it.
These are virtual machines, and runs differ by a fifth. Take no gain under 15% as shown.

## The result

At ec44a5a0, with the box's own HTTP/2, on a machine that ran four such rigs and nothing else. The last column is the median at 338f4544 on a busy machine.

| over nginx | at 1134512f | aim | three runs | busy machine |
| --- | --- | --- | --- | --- |
| HTTP/2, the mix, after 12 s of it, with fresh draws | | 1.0, then 1.25 | 1.23, 1.32, 1.35 | |
| the same, in its first 5 s | 0.24 | 1.0 | **0.67, 0.78**, 1.17 | 0.56 |
| a handshake and 12 reads | 0.34 | 1.1 | **1.05**, 1.19, 1.20 | 0.92 |
| a handshake and one read | 0.59 | | 1.07, 0.91, 0.95 | 0.92 |
| HTTP/2, 1 KB | 0.18 | 1.2 | **0.84, 0.83, 0.93** | 1.01 |
| with 8 streams | 0.12 | 2 | **1.71, 1.75, 1.81** | 1.49 |
| HTTP/2, 1 MB | 0.29 | 0.85 | 1.75, 1.29, 1.31 | 0.82 |
| HTTP/1.1, 1 KB | 0.56 | 1.0 | **0.84, 0.88, 0.81** | 0.78 |
| a site hit, both ends | 0.77 (d1eb6364) | 1.0 | 1.07, 1.39, 1.57 | |
| a far miss, both ends | 0.63 (d1eb6364) | 1.0 | **0.86**, 1.00, **0.81** | |

Bold runs miss their aim. The hops read 8,000 objects evenly, 16 at a time, at a box with 30 MB of disk. Their peer is two nginx tiers joined by TLS,
whose first misses and stores every read. The box hits about one in twenty, and stores only what it finds worth keeping, which flatters it.

| µs of CPU for a read, medians | d1eb6364 | now | nginx |
| --- | --- | --- | --- |
| a hit, at 100 a second | 1,389 | 776 (worst 966) | 316 |
| a site hit, both ends, at 100 a second | 1,951 | 1,301 | 992 |
| a far miss, the same | 2,406 | 1,610 | 992 |
| an unsigned S3 GET of 64 KB, flat out | 136 | 80 | |

## Each change

Over HTTP/1.1, each row adding to the one above. The six builds ran at once on one machine, each beside its own nginx, which slowed both. Medians of three, and the worst.

| | 1 KB | 1 KB, TLS | 1 MB, TLS | the mix, TLS |
| --- | --- | --- | --- | --- |
| d1eb6364 | 0.55, 0.48 | 0.71, 0.67 | 0.94, 0.91 | 0.81, 0.78 |
| CRC-32C, and any hot chunk in 8 MB of memory, not only a start | 0.48, 0.46 | 0.64, 0.56 | **1.36**, 1.25 | 0.81, 0.79 |
| the collector paced by what it scans | 0.53, 0.52 | 0.69, 0.57 | 1.46, 1.18 | 0.86, 0.77 |
| 512 MB of memory | 0.55, 0.52 | 0.66, 0.66 | 1.35, 1.34 | **1.07**, 1.02 |
| a jar that allocates nothing; the boot clock by a raw call | 0.57, 0.53 | 0.56, 0.52 | 1.34, 1.34 | 1.16, 1.16 |
| the forecast trained on a sample; no lock for the links' patience | 0.61, 0.56 | 0.81, 0.58 | 1.39, 1.30 | 1.18, 0.92 |

So memory is what shows. The CRC saves 7 µs of each 64 KB from the disk, which is inside the noise. I had expected the collector to take a fifth off a
handshake, and it took nothing (0.70 before and after): it was 6% of one. Its gain is that a cache doesn't double the heap, and the ballast is gone.

The rest were over HTTP/2 on a busy machine, as the median of eleven short pairs. Each figure is CPU after, over before.

| | | |
| --- | --- | --- |
| a prototype of ready answers that counted no demand, and kept its own bytes | 1 KB 0.77; with 8 streams 0.59; the mix 1.10 | Rebuilt, below. |
| **ready answers**, in the runs of the first table, over nginx without and with | HTTP/1.1 0.64, 0.84; HTTP/2 0.74, 0.84; with 8 streams 1.46, 1.75 | Kept. |
| huge pages for the cache, while it fills | the mix 0.92 | Kept. An idle box has 3 MB more. |
| two threads for three | 1 KB 0.97; with 8 streams 0.99; a visit 0.94 | Not changed. |
| a lone read's turn timed at 50 ms, not 2 | at 100 reads a second 0.85 | Kept later, at 25 ms. A request behind a read that is stuck on the disk waits that long. |
| the catalogue's cached blocks read by raw calls | the monitor thread from 14% of a quiet box's profile to 5%, with the row above | Kept. |

## Decisions

**Ready answers.** The handler takes 4.7 µs when eight requests come together and 11 when each follows a system call, so its cost is the
code and data that it touches. Trimming left it at a third of the profile.

| option | |
| --- | --- |
| Keep only the site's resolution and the headers, and always ask the reader | Saves 9 points of the handler's 40, by the profile. Not built. |
| Keep whole answers until the ledger next moves | As good on a bench, and useless at 50 publishes a second. |
| **Keep the headers, and check the name's version and the settings at each use** | A publish elsewhere costs one look-up. A random test compares every answer with the usual way's, and failed for each of eight checks that I took out. |

**What enters memory.** Taking in a chunk costs about as much as reading it twice, so it waits for a second read. An LRU that only fills would
in time give every box a quarter of its machine, to save 10 µs of a read that costs a quiet box 500. Leaving after 20 s ties the size to the load.
The chunks stay on Go's heap, where a forgotten reference is harmless. Files are not kept open: that saves 2.6 µs of a read that memory
has missed, takes descriptors from riders, and would hide a file that had been removed or replaced.

**Tickets.** A random key for each site needs a protocol to spread and change it, and two keys where a site has trusted and ordinary boxes. A key
derived from the certificate's needs neither, and a rider resumes at the next station too. The price is that it lasts as long as the
certificate, and that a thief can resume a rider's ticket for a week without showing a certificate that has been revoked.

## A second look

At 27424a4b, on six cores of a machine that ran only other benchmarks. A hit now makes no system call for the boot clock, and searches its header only for names that may be there.
Together with two small savings in HPACK's encoding, that took 1 KB over HTTP/2 from 34.2 to 30.1 µs, and 15.1 to 11.9 with 8 streams, in medians of three on a busy machine.

| over nginx | aim | three runs |
| --- | --- | --- |
| the mix, in its first 5 s | 1.0 | **0.82, 0.90**, 1.10 |
| its next 4 s, with the same draws | 1.25 | **1.13**, 1.33, 1.43 |
| a handshake and 12 reads | 1.1 | 1.28, **1.08**, 1.13 |
| HTTP/2, 1 KB | 1.2 | **1.13, 0.77, 0.95** |
| with 8 streams | 2 | 2.20, **1.72, 1.84** |
| HTTP/2, 1 MB | 0.85 | 1.89, 1.54, 1.49 |
| HTTP/1.1, 1 KB | 1.0 | **0.86, 0.76, 0.71** |
| p99 at 4,200 reads a second on 256 connections, ms | 2 | 1.32, **2.05**, 1.26; nginx 1.19, 1.50, 1.03 |

Chunks then stayed in memory for 20 s. That has since been shortened to save memory, and the mix was not timed again. Nor was a far miss.

## What is left

| share of a 1 KB read, %, before that trimming | HTTP/2 | with 8 streams | HTTP/1.1 |
| --- | --: | --: | --: |
| the kernel: one send, two receives, and a share of a poll | 40 | 23 | 55 |
| Go's TLS, poller and scheduler, with the code round the socket | 20 | 11 | 12 |
| parsing, which for HTTP/2 is mostly `x/net`'s | 14 | 19 | 5 |
| the exchange and the handler | 23 | 44 | 26 |
| **the aim, in the same runs** | **53** | **78** | **77** |

- **1 KB over HTTP/2** can't reach 1.2 on Go's TLS and `x/net`: with no handler at all it is still 74.
- **HTTP/1.1** would need nearly all of the handler to go, and **8 streams** half of it. Its largest parts are the cookie, counting demand, encoding the header and
  the check of freshness, at 2 to 6 points each. nginx does only the third. An event loop would save the empty receive and the scheduler, about 3 µs in a bare server. It was not built.
- **The mix's first seconds.** nginx's cache is full before it is timed. The box spends a tenth on faulting its memory in, and as much again on first reads of chunks and records.
  Sending and Go's AES are two fifths.
- **A far miss** is flat at the reader's box: sending 12%, AES 12%, placement's choice of what to keep 9%, demand files 7%, the scheduler 6%, the hash 4%.
  Each byte passes Go's AES three times, which is 61 µs for 64 KB where OpenSSL takes 12. That is most of the gap. The mesh was not changed.
- **A quiet box** has [an entry of its own](quiet-box.md).
