# lost-freeing-refuses-a-name-that-is-no-sites: after a recovery, a client may be refused at a host name that is no site's in either history

**Found by** an independent check of the fix for [freed-host-name-goes-back-to-its-site](freed-host-name-goes-back-to-its-site.md), which caused it.

**Showed.** A host name was given and freed, a client read there, and a forced recovery gave up both orders. With that answer's cookie or tag, the client got 503 for every path at the name, in three runs of three.

**Cause.** A cookie or a tag has a host name's position, but doesn't say whether the name was given there or freed. The box takes it for a site that was given up, whose paths must not be read as other buckets'.

**Fix.** Both now say so. The cookie has a second pair with the same position, and the tag's `-r` number has a leading zero. An earlier build keeps the one and reads the other as before.
To serve every such client would have brought back [a wrong answer](unknown-host-name-ignores-what-was-seen.md).

**Test.** `TestAHostNameWhoseGivingAndFreeingWereBothGivenUpIsServed` in `internal/frontend/web`, which was expected to fail.

**Cost.** One more note, at a host name that has been freed.
