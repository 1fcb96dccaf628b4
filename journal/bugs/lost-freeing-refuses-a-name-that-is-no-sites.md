# lost-freeing-refuses-a-name-that-is-no-sites: after a recovery, a client may be refused at a host name that is no site's in either history

**Found by** an independent check of the fix for [freed-host-name-goes-back-to-its-site](freed-host-name-goes-back-to-its-site.md), which caused it.

**Showed.** A host name was given and freed, a client read there, and a forced recovery gave up both orders. With that answer's cookie or tag, the client got 503 for every path at the name, in three runs of three.

**Cause.** A cookie or a tag has a host name's position, but doesn't say whether the name was given there or freed. The box takes it for a site that was given up, whose paths must not be read as other buckets'.

**Open.** To serve every such client would bring back [that wrong answer](unknown-host-name-ignores-what-was-seen.md). To tell the two apart changes the cookie and the tag, in a way that older boxes must still honour. That has not been tried.
The fix that caused this is kept, since it mended a wrong answer, and this is a refusal that needs both orders in the stretch that is given up. It ends when the client forgets its cookie and tag, or, by a reading of the code, when the name is given to a bucket again.

**Test.** `TestKnownIssueAHostNameWhoseGivingAndFreeingWereBothGivenUpIsServed` in `internal/frontend/web` is expected to fail.
