# Riders on HTTP/2 in the lab

Every comparison had been over shared, warm, plain HTTP/1.1 connections, which no phone has. `--riders h2` gives each client
its own, by TLS 1.3 and HTTP/2. [The reference](../docs/reference/riders.md) says what it does.

## Choices

These were reasoned about, and not measured against each other.

- **Cookies alone keep a rider from going backwards.** Had it also sent `Tidewater-Min-Version`, a cookie that failed would never
  show. Its puts therefore go on its own connection too, so that it gets their cookies.
- **nginx before Varnish, and not hitch.** hitch passes HTTP/2 through, and Varnish keeps a thread for each such connection. A box
  here has at most 1,000 threads, and may have several thousand riders. The price is a second parse of each request.
- **One ticket key for all of a peer's boxes,** as an operator would have. That is better than Tidewater has.
- **X25519 alone.** Browsers also offer ML-KEM. Tidewater would take it and Debian's nginx can't, so they would do different work.
- **net/http's client, one `ClientConn` for each rider,** and not a client on bare frames. It adds hand-offs between goroutines
  that the player's lateness doesn't see, so the lab now also reports a long wait for its own threads.
- **A jar of the lab's own,** which is one string for each rider. `net/http/cookiejar` has no limit, where browsers keep 180.

conda-forge's nginx 1.31.1 was tried as the cache, for its faster AES. It has no `slice` module, and refused the configuration.

## A first comparison

**These are not figures to quote.** The machine was busy with other work (load from 9 to over 24), and the lab shared three cores with all
nine boxes. The caches began cold, the run is short, and the links were streams. The peers were Debian's nginx 1.22.1 and Varnish 7.1.1.

    tidewater-lab generate rush --boxes 9 --rate 300 --warmup 8s --duration 20s --shrink 4 --out rush

That is 8,795 reads of about 14 KB by 4,935 riders. Two reads in three needed a handshake, and 4,939 connections were open at once. The
`h2` rows are three runs in turn, and the `h1` rows one run each. No read failed, and no promise was broken. A star marks a run in which the
lab called itself the bottleneck, since the player was 2.3 to 3.5 ms late at p99.

| system | riders | p50, ms | p99, ms | CPU, s | resumed, of 5,875 |
| --- | --- | --- | --- | --- | --- |
| Tidewater | `h2` | 4.8\*, 4.4, 5.2\* | 39.8\*, 32.8, 33.6\* | 20.1, 19.6, 21.3 | 0 |
| nginx | `h2` | 4.3, 4.4, 4.8\* | 52.7, 52.0, 55.2\* | 10.3, 10.1, 11.8 | 936 |
| Varnish | `h2` | 4.5, 5.4, 6.2 | 51.0, 52.1, 54.1 | 12.6, 14.5, 15.8 | 936 |
| Tidewater | `h1` | 0.8 | 26.4 | 9.7 | |
| nginx | `h1` | 2.7 | 49.3 | 4.3 | |
| Varnish | `h1` | 3.2 | 48.2 | 5.6 | |

Tidewater's lead at the median is gone with `h2`, and it takes about twice nginx's CPU either way. Its p99 stays lower. None of its riders
resumed a session: each that connected again had gone to another box.

## A crowd at one box

10,000 riders each read one object of 10 KB twice, 20 s apart, at 500 reads a second in all. One run each, on the same cores. No read failed.

| system | connections opened | dropped by the box | p50, ms | p99, ms | CPU, s | largest process, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Tidewater\* | 20,000 | 10,000 | 4.6 | 165 | 48.7 | 395 |
| nginx | 10,000 | 0 | 1.6 | 13.4 | 14.8 | 225 |
| Varnish | 10,000 | 0 | 1.8 | 13.2 | 20.0 | 224 |

**Tidewater evicted every rider before its second read,** since its port's room is a fixed 80 MB. So every read paid for a handshake.

## What the lab can carry

With the peers it kept time at 10,000 connections and 500 handshakes a second: the player was 1.1 ms late at p99, or less. On `rush` it
took 16 to 20 s of CPU, against 8 or 9 with `h1`. Dialling and handshakes were a quarter of its profile.

Offered 20,000 riders at 10,000 reads a second, it fell 19 s behind, and closed 12,986 connections for want of files. It reported both, and
the wait for its threads.
