# The HTTP door

*Plain reads have since left `net/http` for [a faster path](express-lane.md). The rest stands.*

Every read passes through it, so the aim was for it to cost nothing beside `net/http`. It takes no lock, and counts with
three atomic additions. `go test ./internal/frontend/web -bench Read` gave 1.3 µs and 5 allocations for a read, with a
new cookie each time, when a whole read of 1 KB cost a box about 28 µs of CPU. In a profile of that, system calls were
41%.

The rules of a read (`ask.go`) take strings and give a status and a span, and touch no connection, so another HTTP
server could be put in front of them. One since has been: see [the express lane](express-lane.md). `http.ServeContent`
was no use: it wants a seekable body before it looks at the range, and we must know the range to choose which chunks to
fetch, and perhaps which version.

## One write instead of two: tried, and taken out

`net/http` fills a 4 KB buffer with the header and the start of the body, writes it, and then writes the rest. I
expected that joining the two with `writev` would save about 15% on a typical 60 KB read, and built it: a wrapper round
the connection, of 90 lines. One box, `GOMAXPROCS=2`, `wrk -t2 -c32 -d3s`, three runs of each in turn, with CPU and
writes from `/proc`. The machine was busy, so mind only the CPU.

| object | | writes for each read | µs of CPU for each read |
| --- | --- | --- | --- |
| 60 KB | plain | 2 | 39.9, 40.5, 39.5 |
| 60 KB | joined | 1 | 39.8, 39.3, 35.4 |
| 1 KB | plain | 1 | 28.3, 28.8, 25.7 |
| 1 KB | joined | 1 | 29.2, 29.2, 29.6 |

About 1.5% better at the median for one, and 3% worse for the other (that build also set a write deadline, which
stayed). It is a tie, and the wrapper held back bytes that it had reported as written, so it went. This was on loopback;
a real network card may count the extra packet differently.

## A refusal that never arrived

A `PUT` with a wrong token is refused before its body is read. `net/http` then closes the connection with the body
unread, which resets it. A client that sends everything before it reads, as many simple ones do, got "broken pipe" for a
20 MB upload, and never the 401. Worse, a broken connection means "it may have been published". The door now sends the
refusal, and then discards the body for up to 5 s. `TestARefusalReachesAClientThatIsStillSending` failed before that and
passes since.

## Things that would have destroyed data quietly

Each was seen while writing, and has a test.

- `url.ParseQuery` drops a parameter that it can't decode. `DELETE …?version=%zz` would have become a deletion of the
  whole name.
- `http.ServeMux` redirects `a//b` to `a/b`, which is another key. Paths that hold names are routed by hand, on the
  admin port too.
- `{"bucket": "menus"}`, for `"buckets"`, would have made a token for every bucket. Orders with unknown fields are
  refused.

## Tokens that an ordinary box can't learn

Every box has the whole ledger, and boxes get stolen. A bearer token is easy: store its hash. S3 is not, because
checking a signature needs the secret itself. The options were to encrypt each secret to the trusted boxes, to ask a
trusted box about each request, or to derive it. We derive: HMAC of the key's ID under a secret that only trusted boxes
have. Nothing secret is stored, and the first admin token exists before the ledger does. The price is that a stolen
*trusted* box yields every token, present and future, and that this secret can't be rotated.

A token is also exposed by being *sent*. So an ordinary box refuses everything but observers' tokens, even a valid admin
token: a habit that doesn't work won't form.

A box that returns with an old disk still believes in a revoked token. Writes therefore let the box catch up before they
check, and orders such as "make a token" are refused outright while it is out of touch.

## Metrics

The parts of a box keep plain counters, and the Prometheus client sees them only during a scrape. Linking it costs
1.3 MB of symbols and 0.47 MB of allocation at start (`go tool nm -size`, `GODEBUG=inittrace=1`), which is more than all
other packages' start together. An idle box in a network of six was at 23 MB resident, so it stayed.
