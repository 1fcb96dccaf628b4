# An origin behind a bucket

**The problem.** An operator can't copy everything before the first rider comes, and 4,000 boxes must not each ask the
old server.

**What is fetched is published.** A cache beside the ledger would have needed its own copies, versions and promises.

**One trusted box fetches for a whole bucket.** Choosing a box for each name would spread the work, but the limits on
the origin would then grow with the number of trusted boxes. With one, they are exact and need no agreement. The price
is that a bucket fills at one box's speed, and that every box asks that one about each name that is due. We have not
measured either at scale.

**A scan is told from a cold start by its answers.** Limiting all requests would refuse a new site's first page. So only
requests that bring nothing are charged. In `TestAnOriginBehindABucket`, 40 of 1,000 missing names reached the origin in
2.2 s, and 60 readers of one new name at six boxes made one request.

**A 304 is not written to the ledger**, or a name with `max-age=1` would cost every box an entry a second. It is
remembered in memory, and after a restart costs one more request. An origin without validators sends the same bytes
again; those fail at their end, by their hash, and publish nothing.

**Each request has its own connection.** A pooling client stops at the `Content-Length`, so a length that is too small
would publish the start of an object as all of it. We ask the origin to close, and look for more.

**Not every answer is for everyone.** We first treated `private` and `no-store` as a short lifetime, and an independent
check had two readers get one session's ID. A proxy would pass such an answer to the one who asked. We can't, since
readers' requests are merged and none of their cookies is sent, so it is a 502. A redirect, whose
`Location` may hold a session's ID, is small enough to be fetched for each reader. If an object turns private or moves, its name is deleted: treating that as a
failure would have served the old bytes for ever, as stale.

## RFC 9111

An answer with no lifetime was kept for an hour, which broke an apt mirror.

| option | result |
| --- | --- |
| A tenth of the file's age, as the RFC suggests | Mends only a file that had just changed. A day-old index is kept for hours. |
| 10 s for all | Right, but each box would wait on the puller for each name every 10 s. |
| Heed every reader's `max-age=0` | Each reload would reach an origin that had asked for a year. |
| **A tenth, up to 5 minutes; 10 s for a reader who asks** | Taken. A reader shortens only a guess. Neither limit was tuned by measurement. |

A 304 to a date confirms nothing unless it gives that date back: servers answer 304 to any later one. An old `Date` now counts as age,
where we had ignored it for fear of wrong clocks. A slow clock at the origin costs requests, and an ignored age gave old bytes.
