# header-stays-on-dropped-and-signed: a header that a deploy took away stayed in browsers, on dropped files and signed paths

**Found by** an independent tester of the fix for [rollback-leaves-a-header](rollback-leaves-a-header.md), which left it.

**Showed.** Chromium kept a policy that the box no longer sent, on a file that a release had dropped, and on an object under `/-/signed/`.

**Cause.** A release's files were spared the mark in their tags, since new rules give them new versions. A dropped file gets none. And a signed path has the site's headers, but did not have its mark.

**Fix.** Every tag that is given at a host name with `_headers` has the mark.

**Test.** `TestSoIsOneThatCameByASignedPath` and `TestTheTagOfAReleasesFileSaysWhichHeadersItCameWith` in `internal/frontend/web`, which fail without the fix. The case passes.

**Cost.** At such a site, a tag from a listing or from the bucket's own address gets 200, and not 304. After the upgrade browsers fetch its files once more.

**Attack.** An independent tester changed, removed and rolled back `_headers` on real boxes, and revalidated a release's files, a dropped file, a fallback and signed
paths by every earlier tag, after 280 reads. None got a 304 that would have kept a header, and the new tags worked in `If-None-Match`, `If-Range` and `If-Match`.
