# origin-on-port-80-sends-readers-to-itself: a redirect sent readers to the origin's own address

**Found by** an independent check.

**Showed.** With `:80` in the origin's URL, its redirect to its own folder left the boxes.

**Cause.** Hosts and paths were compared as text.

**Fix.** Default ports, a final dot, an address's spelling and a path's escapes don't count. Nor does `http` from behind a proxy that ends TLS.

**Test.** `TestEverySpellingOfTheOriginsOwnAddressLeadsIntoTheBucket`.

**Cost.** None.
