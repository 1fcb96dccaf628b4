# busy-folder-refuses-a-whole-site: following one busy folder got a client refused a whole site in a cut

**Found by** an independent check of [a fix](browser-goes-back-to-an-old-rewrite.md), which caused it.

**Showed.** A client with cookies read 300 new names in one folder. For one folder's name in 32, a cut-off box then refused it every path of the site.

**Cause.** The host name's position was kept like a name's, and so was read from cells that it shared with folders. Every read at a site looks it up.

**Fix.** It has a pair of its own, with a key that no name has. That is never folded, and is read without the cells.

**Test.** `TestABusyFolderDoesNotHoldBackAWholeSite` in `internal/frontend/web`, which fails without the fix, and `TestAHostNamesPositionIsNeitherRaisedNorLostInAFullJar` in `internal/auth/session`. The case passes on real boxes.

**Cost.** The cookie has a new key, `####`. An earlier build passes it on, but may fold it away in a full cookie. The host name's position is then forgotten until the client's next answer from a newer box.
A release's position still shares its cell with folders, as it always has.

**Attack.** An independent check saw the first test fail without the fix, and the case pass on real boxes. It read the change, and found nothing.
