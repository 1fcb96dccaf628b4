# A bounded cookie, with no memory at the box

A jar keeps the last write of each cookie, so [one cookie](never-backwards.md) forgets what answers in flight have shown. One cookie for each answer
doesn't, but Chromium cuts 180 to 150, curl sends 150, and nginx takes 8 KB. Of more answers than that, some leave no trace, and the jar is that of a
browser which never had them. A box that is cut off must refuse both, or let one go backwards.

| option | what happened |
| --- | --- |
| A part for each answer, merged by later requests | Chromium went backwards on 11 of 150 names after a burst of 300. |
| The box merges a burst, by connection, then by a visit cookie, then by `User-Agent` | Each step mended a bug and made another. It still failed over seven boxes, with a new browser, or with private names, and nginx locked the browser out. |
| Canaries, and a ceiling from every answer | No old version, but it refused browsers that had dropped nothing. Undone. |
| One position for everything | A cut-off box would refuse every name to anyone who has seen one new version. |
| **Tiny notes, seals, and a confirmation from 140 cookies** | Chosen. It refuses only a jar that may have lost something. |

The rules are at the top of `internal/auth/session/jar.go`. The package went from 1,608 lines to about 1,090.

## What the random histories found

Each has up to 400 requests in flight, and answers that come late or never. There are 2,000 for each of four jars (`TIDEWATER_LONG=1 go test
./internal/auth/session`; 60 without). Chromium's dropped cookies in 529. None forgot a name, and each rule has a test that fails without it.

- **Ending only the oldest 32 notes doesn't keep up.** A jar with no limit, and 400 in flight, passed 32 KiB, and would have been locked out. A confirmed
  answer covers all its request's notes, so it now ends 32 chosen by a hash, and sets one note in all.
- **curl leaves the whole out before it reaches 8 KB,** if the site has a long cookie. So notes with no whole count as a full jar.
- **A curl with 900 cookies never showed its canary,** which was among those left out. A full jar now keeps its canary.
- Ending the newest notes instead of the oldest forgot nothing in 400 histories, since some other seal was as high. That rule has a scripted test.

Two more came from reasoning. curl compares names without case, so a note's name spells its capitals. And an answer with many names sets
a seal that its own whole lists, where the first design held the client to one position for every name.

## Small jars

After a first burst of 80, a jar of 50 has just the cookies that a browser has after a burst of 49. Only the `User-Agent` can tell them apart.

| option | what happened |
| --- | --- |
| Every jar is full from 45 | Not built. A cut-off box would refuse a browser after one ordinary page. |
| From 45, but for browsers and curl | A jar with no limit and 24 requests in flight, answered in order, was full after 23% of them. |
| **That, unless the oldest note is still there** | Chosen. It is 0%. The whole names the oldest note that it left, and the groups that others may seal. |
| Keeping 8 notes unsealed, or 18, so that jars stay under 2,000 bytes | A browser with four requests in flight, answered in any order, was held to one position after 62% of them, or 11%. It had been 4%. With 24 it is 1%, and a jar has up to 2,250 bytes. |

Those figures are from the tests' model jars, over 400 new names. The rules are in `full.go`.

## What no cookie can mend

| | why |
| --- | --- |
| A cache with no cookies keeps its tag after a 404, and a box that is behind gives 304. | Its request is that of a cache which never saw the 404, and which a cut-off box must serve. With cookies it is refused. |
| A client that saw a given-up version is refused until the name is published again. | Every version that is left is older, so any answer would take it backwards. |
| A bare `Tidewater-Min-Version` is refused where a path has come to stand for an older file. | The only true answer has a lower number than the one asked for. `Tidewater-Seen` says enough to be served. |

## Two ledgers

The whole names the latest four tenures of which it has positions. The first design raised the positions of a dropped tenure to the next one's start.
That would also rule out their old versions in a cut, at a box that is not behind at all. So the positions stay, and only a box that has reached none of the four refuses.

## Cost

On one core of a loaded machine, three runs each (`go test -bench . ./internal/auth/session ./internal/frontend/web`):

| | before | after |
| --- | --- | --- |
| a settled rider's cookies | 2,327 bytes | 1,788 |
| their handling, in a read with no news | 26 to 33 µs, 148 allocations | 5.7 to 7.6, 8 |
| with a new version | 101 to 115 µs, 394 | 12 to 13, 27 |
| a whole read with no cookies | 3.2 to 5.7 µs, 17 | 3.7 to 4.5, 14 |

The old code searched each cookie's text at each use. The new decodes them once.

Real Chromium and curl 7.88 read new names, by HTTP/1.1 and by HTTP/2, and then went to a box that was cut off. None was given an old version, and both protocols gave the same counts:

| client | new names, and how many at once | of 20 unchanged names, served |
| --- | --- | --- |
| Chromium | 90: 6, 30 or 80 | 20 |
| Chromium | 400: 400 | 0 |
| curl, started for each | 90 or 400: 1 | 20 |
| `curl -Z` | 90: 50 | 20 |
| `curl -Z` | 90: 6, or 400: 300 | 0 |

Those runs were before a box put curl's cookies in order, when its answers in flight disagreed on the groups. Firefox and Safari were not tried.
A box of an earlier build reads the whole and not the notes, so until the last is upgraded, a client with several requests in flight may go backwards there.
