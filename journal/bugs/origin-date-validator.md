# origin-date-validator: an origin's date confirmed old bytes for ever, even after a purge

**Found by** an independent tester of the clients and connectors.

**Showed.** With Python's own server as the origin, a file was rewritten in the second in which it was fetched. Every box gave the old bytes, unmarked, and a purge
changed nothing. So too after `--origin` was moved to a server whose other bytes had an earlier date.

**Cause.** A refresh sent whatever validator had been kept, to whatever server the bucket now had, and believed the 304.

**Fix.** No validator is kept of a file that was sent in the second of its last change. None is sent to another server, or after a purge. If the same bytes come again,
the box that fetches remembers their validators, since there is no new record to hold them.

**Test.** `TestNoDateConfirmsBytesThatAnOriginHasChanged` in `internal/box`, which fails without any one of those four parts.

**Cost.** A purge, a change of origin and an upgrade each have what is next read sent whole once, and once more whenever the fetching box restarts, until it changes.
A fetched record has one more field, which an earlier build drops.

**Attack.** An independent tester purged an unchanged object with a box down, near its quota, and on nearly full disks, and got no wrong bytes.
But the fix caused a lesser bug: with no room for a second copy, the object stayed marked stale, and the origin was asked for all of it every 2 s.
