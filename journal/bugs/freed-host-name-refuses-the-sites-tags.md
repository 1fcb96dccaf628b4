# freed-host-name-refuses-the-sites-tags: once a host name was freed, a client that held one of the site's files was refused that path

**Found by** the case for [freed-host-name-goes-back-to-its-site](freed-host-name-goes-back-to-its-site.md), on real boxes.

**Showed.** A client revalidated the site's `/docs/page`, which was version 17. The path now led to version 16 in the bucket `docs`, and a box that was up to date answered 503, "no version as new as 17".

**Cause.** A tag's number was taken for a position only at a site. Elsewhere it was a least version of whatever the path now named.

**Fix.** It is a position too if it is from before the host name was freed.

**Test.** `TestACopyOfASitesFileIsReplacedOnceItsHostNameIsFreed` in `internal/frontend/web`, which fails without the fix. The case passes on real boxes.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. On real boxes in a rolling upgrade, only those of the earlier build refused the site's tag, and they took it once upgraded. By reading, one that has saved its catalogue since the freeing would go on refusing it.
The tag of a version that a forced recovery gave up was still refused, also after the name was forgotten.
