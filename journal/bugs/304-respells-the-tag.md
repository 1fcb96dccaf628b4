# 304-respells-the-tag: a 304 for a site's fallback named a tag that the client did not hold

**Found by** the fault check. The fix for [given-up-fallback-refused-for-good](given-up-fallback-refused-for-good.md) caused it.

**Showed.** `TestSoakWithBuckets` failed in all three networks, over 400 times in each, with no fault needed. A client that held `index.html` and asked for a route, or the other way round,
got a 304 with another `ETag`. A cache may not apply such an answer to its copy.

**Cause.** A fallback's tag ends in `-f`, and matches the one without. The 304 was spelt by how the address is answered now, and not by what the client had sent.

**Fix.** A 304 gives that suffix back as it came, as it already did the encoding.

**Test.** `TestA304GivesTheTagBackAsTheClientSpeltIt` in `internal/frontend/web`, which fails without the fix. `TestSoakWithBuckets` then passed two runs of two, with one storm, and is now in `.ci/run`.

**Cost.** A client that holds a route under a tag with no suffix keeps that tag until the fallback changes. If a recovery gives up that version, it is refused as it was before there was a suffix.

**Attack.** An independent check made 45 random changes to a site on real boxes: of `_headers`, pages, rewrites and the fallback, and rollbacks. After each it read with Chromium, curl and both clients,
and sent each address's tag to every address. No body or header was out of date, and none of 1,548 answers of 304 respelt a suffix, where 496 did without the fix. It tried no cut or recovery. The test fails without the fix.
