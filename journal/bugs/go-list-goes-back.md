# go-list-goes-back: the Go client listed an older version than it had read

**Found by** a developer, by reading. It was then shown in a test.

**Showed.** A client that had seen version 3 of a name listed version 1, at a box that was behind, with no mark and no error.

**Cause.** A listing added to what the client had seen, but was not judged by it.

**Fix.** Such a page is asked for again, at every box in turn, and in the end refused. A page that is marked stale leaves the
name out, and its listing ends with `ErrStale` as before. A name that a page lacks is not judged: what was seen may be its deletion.

**Test.** `TestAListingShowsNoOlderVersionThanHasBeenSeen` in `client`, which fails without the fix.

**Cost.** `List` fails where no box has caught up within its five rounds. If a version that the client saw was lost in a forced
recovery, that lasts until the name is published again.

**Attack.** An independent tester read and then listed a site's files with the Go client on real boxes, by bucket and by host name, through a deploy that
dropped a file, a redirect and a rollback. No listing was refused. The test fails without the fix; no real box that was behind was tried.
