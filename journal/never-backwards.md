# Keeping a client from going backwards

A rider's phone moves from box to box, and some boxes are behind. No box can remember three million clients, so the
client has to carry what it has seen. Our own clients send a header. The work was in doing the same for clients that
know nothing of us, which carry only an `ETag` or a cookie.

## The cookie

These were reasoned about, and only the last was built. It was later replaced: see
[Past twelve names](#past-twelve-names).

| what it holds | why not |
| --- | --- |
| Every name and version seen | It has no bound. |
| One cookie for each name, with that name's path | Exact, and only one is sent. But browsers keep a limited number for a host and drop the rest silently, and a service reads names other than its URL. |
| One position: the highest version seen | A client that has seen one new menu is refused *everything* by a cut-off box, though old versions must be served through a cut. |
| The most recently *read* names, and a position for the rest | Twelve reads of old maps push the one new menu into the position, and we are back at the row above. |
| **The 12 *highest* versions, and a position for the rest** | |

The highest versions are the ones that a cut-off box is likeliest to lack, and keeping them out of the position keeps it
as low as it can be. In `TestACookieLeavesACutOffBoxUseful` a client reads 100 names, 5 of them new, and then moves to a
box that missed those 5. It is refused those 5 and served the other 95. The limit is plain: after a thirteenth new name
the box refuses all the rest. Twelve is a guess at a size that nobody will notice (under 240 bytes with versions near a
billion, attributes included), not a measured optimum.

A read at or below the position changes nothing, so a settled client gets no `Set-Cookie`. Names are 64-bit hashes. The
cookie isn't signed: forging it harms only the forger.

Four things that the first sketch lacked, all found by reading it again:

- A 404 for a deletion, a `HEAD`, a 304 and a client's own `PUT` all show it a version, so each goes in the cookie.
- A position alone is unsafe once versions can be released. The client saw 5, which is then released; 9 is out of reach;
  "the newest at or below 5" is now 3. Records therefore link to their predecessor, and a read falls back only along an
  unbroken chain.
- Cookies ignore ports, so every `tidewater dev` ever run on a laptop shares them. A position from yesterday's network
  would be refused for ever by today's. The cookie's name includes the network.
- Two answers in flight overwrite each other's cookie. Nothing in *one* cookie can fix that, hence at first "one request at a time",
  and a JavaScript client. [Several cookies can](bugs/browser-mixes-releases.md).

## The ETag

`"42"` would have been enough to carry the version. But an app that moves over from another server arrives with that
server's tags, and `"1700000000"` would be taken for a version that no box has heard of: 503, for ever. Ours are
`"42-c0ffee119f86d081"`, with a mark of the network and the start of the content's hash, and any other tag is ignored.
At first they had no mark, and after a network was rebuilt its old tags were refused for ever.

`If-Range` turned out to matter as much as `If-None-Match`. By the RFC, a box that doesn't recognise the tag sends the
whole object, and a box that is behind would send an *older* whole object. So all three headers raise the minimum.

A box that is behind a tag could answer 304, and let the client use what it has. We answer 503: it is one rule for all
three ways, and a client with other boxes will try them.

## Concurrent reads in our clients

Sending the minimum isn't enough. A slow read of version 1 can finish after a quick read of version 2 that began later.
Both clients compare again at the moment of handing over, and read again if they were overtaken.

The JavaScript client leaves the header off until it meets an answer that is behind, because from another origin any
such header costs a preflight request for each name: a second round trip on nearly every read. It was tried by hand from
another origin in Chromium; the tests run in Node.

**A bug that a test found.** In the Go client, a box that was behind began an old version and broke off; the next box
had released that version and said 404; the client started again, at the first box, and so on until it gave up. A
released version always has a successor, so the client now raises its minimum past it
(`TestAReadStartsAgainIfItsVersionIsReleasedHalfWay`).

## Past twelve names

An independent check showed what twelve costs: a browser that had seen 13 newer names was refused, by a cut-off box,
a version that everyone else got. A live stream makes 13 names in half a minute.

| option | |
| --- | --- |
| More pairs of the same kind | Each takes 12 to 15 characters, and the cliff only moves. |
| Positions in cells, by a hash of the name | With 64 cells, 13 names would spoil a fifth of them. Not built alone. |
| Leave out a name's first version, since nothing is older | It holds only while the ledger never forgets a name. Not built. |
| **Short pairs that give a position, and two rows of cells for the rest** | Chosen. |

A pair used to demand its exact version, so its hash had to be long enough never to collide. As a *position* it demands
the same bytes of its own name, and a collision is only cautious, so 24 bits do. What falls out of the pairs goes to one
cell by its folder and one by its name, and the lower of the two counts. Names that come in hundreds tend to share a
folder.

Of 1,000 old names in 50 folders, how many a cut-off box refuses (`go test -v ./internal/auth/session`). Twelve pairs
refused all of them in every column.

| newer names seen | 13 | 60 | 100 | 150 | 10,000 |
| --- | --- | --- | --- | --- | --- |
| in one folder, versions near 1,000 | 0 | 0 | 0 | 28 | 60 |
| in one folder, versions near a billion | 0 | 0 | 45 | 59 | 60 |
| each in its own folder, near 1,000 | 0 | 0 | 0 | 204 | 1,000 |
| each in its own folder, near a billion | 0 | 0 | 475 | 934 | 1,000 |

The price is size: under 1,000 bytes, from 240.

Requests in flight together need more than one cookie: see [the bounded cookie](bounded-cookie.md).
