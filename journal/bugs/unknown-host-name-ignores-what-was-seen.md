# unknown-host-name-ignores-what-was-seen: a box that had not heard of a host name ignored what a client had seen there

**Found by** an independent check of [a fix](browser-goes-back-to-an-old-rewrite.md), which missed it.

**Showed.** A bucket was given a host name while a box was cut off. A client read the site at another box. The cut-off one then answered it 400, or with the bytes of the bucket that the path spelt, whatever its cookie or tag said.

**Cause.** The positions in cookies and tags were looked at only where the box knew of a site, and only after the path had been parsed.

**Fix.** A box that knows no site at a host name answers 503 if the cookie's host name or the tag's routing is ahead of it, or was given up. So it does if the path is no name, and comes with a version that the box lacks.

**Test.** `TestABoxThatHasNotHeardOfAHostNameRefusesThoseWhoHaveReadTheSite` in `internal/frontend/web`, which fails without the fix. The case passes on real boxes.

**Cost.** Such a read is refused at once, even with `?version=`, and even by a box that is only a moment behind.
If a forced recovery gives up a host name, a client that has read there is refused at it until it is given to a bucket again, or the client forgets its cookie.
The other direction, a host name that is taken away and given to no bucket, was [mended later](freed-host-name-goes-back-to-its-site.md).

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. With nothing cut, it read a site right after its host name was given, and at once read it at another box. That gave 503 in 15 tries of 15, where `3bf9247d` gave 400.
