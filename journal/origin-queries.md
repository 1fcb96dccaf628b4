# Queries and spellings at an origin

**Problem.** A key was the only thing that an origin was told. So `?stop=airport` got the answer for `?stop=harbor`, `/` was asked as
`index.html`, and `%2B` as `+`. nginx asks for what the reader asked for, and keeps each answer apart. Here an answer is also an entry
in the ledger, on three disks, and a publisher can take its key down.

## Where an answer is kept

| option | verdict |
| --- | --- |
| Pass queries through, and keep nothing. | Only trusted boxes reach the origin, so every such read would cross the network twice. `app.js?v=2` is the commonest query. |
| Put the query in the key. | It would be listed, collide with real keys that have a `?`, pass 1,024 bytes, and put readers' tokens in every box's ledger. |
| Send the first reader's spelling, and keep one answer. | S3 reads `a+b` as `a b`, so one reader could put another file under a key. |
| **The key, a control character, and a hash of the target.** | Chosen. No client can spell it, a purge's prefix covers it, and a listing skips all of a key's with one seek. Custody and placement need no change. |

A key has one target of its own, whose answer is its record. Any other spelling that RFC 3986 doesn't call the same is treated as a query.
At a site, an index document's own target is its folder. The other way round, the home page would be unlisted, and the first to make way.

A takedown is tested at each read, and not by deleting the answers: there may be 250,000, and one may be on its way. A lagging box's
question to a trusted one covers the key's record too.

## Making way

Answers to queries make way strictly first, so no flood of them takes more from plain keys than the room for one answer.
The cost is that a bucket which plain keys have filled keeps about one, and commits two a second.

The rival kept a sixteenth of the quota in which they made way last ([the patch](origin-queries-reserve.patch)). In a full bucket of 16 MB it kept the last 10 answers of 100 KB,
and gave up 1 MB of plain keys for good. It was set aside because the outside interface promises that they go first.

## Rates

| kind | for a bucket; a box has half | why |
| --- | --- | --- |
| new keys that the origin lacks | 10 a second after 60, and 20 back for each that it has | One viewer of a half-empty map had 43 of 120 real tiles refused, and now none. A higher rate would serve a scan as well. Making readers wait was not tried: it holds a scan's connections open. |
| new queries, and changed ones apart | 50 a second after 200 | A screen of 24 tiles a second, each with `?key=`, at one box. |
| a publisher's conditions | none | They need a token, and are writes in any case. |

## Stale copies

401, 403 and 451 were taken for an outage, so a file that S3 had lost was served for ever. They now delete the copy. The cost: an origin
that refuses everything by mistake empties each name that falls due, until it answers again.

`must-revalidate`, `no-cache` and `s-maxage` forbid a stale copy, as in RFC 9111, 4.2.4. Such a name is refused in a cut once it is due.

`Age` is not stored. It is the kept `max-age` less the time that is left, so a 304 needs no entry.
