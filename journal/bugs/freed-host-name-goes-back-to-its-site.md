# freed-host-name-goes-back-to-its-site: a cut-off box serves a site at a host name that a client has seen taken away

**Found by** a test of what [a fix](unknown-host-name-ignores-what-was-seen.md) left uncovered. It has not been run on real boxes.

**Showed.** A bucket's host name was taken away in a cut, and given to no other. At that host name a client then read `/docs/page`, and had the object of the bucket `docs`.
With that answer's cookie, the cut-off box answered 200 with the old site's `/docs/page`.

**Cause.** A host name's position is kept with the bucket that has it. Once none has, a box can't tell it from a name that never was a site's, and puts no position in the cookie or the tag.

**Open.** No fix was tried. The catalogue would have to keep when a host name was last freed, which changes its snapshots.
Noting the box's own position instead would have any box that is behind refuse every read by a client that had ever read the site.

**Test.** `TestABrowserIsNotLedBackToASiteWhoseHostNameWasTakenAway` in `internal/frontend/web` shows it.
