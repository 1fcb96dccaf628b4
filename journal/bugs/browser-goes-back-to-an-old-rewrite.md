# browser-goes-back-to-an-old-rewrite: a cut-off box led a browser back to where a path used to lead

**Found by** an independent check of sites, in a random run of deploys and cuts.

**Showed.** A release pointed a `200` rule at another object that had been put by hand, or took the rule away. A client with cookies or an `ETag` had the new answer, and then the old one at a box that was cut off.
In tests a new fallback, a new index document, a dropped redirect and a host name that moved to another bucket did the same.

**Cause.** Cookies and tags kept the version of the name that answered, and nothing of what had chosen that name. [Only the clients that go by numbers](moved-rewrite-strands-the-clients.md) were told.

**Fix.** Both now keep the position since which the path has led where it does, and a box that is behind it refuses that path. A 404 has a tag for it too.
The position is the path's own, found from the earlier `_redirects` that the catalogue now keeps beside the earlier `_headers`. The site's last change would have been simpler, but a cut-off box would then refuse paths that no change bore on.
It is kept apart from the version, so it rules out no old version at a box that has reached it.

**Test.** `TestABrowserIsNotLedBackToWhereAPathUsedToLead` and its neighbours in `internal/frontend/web/routed_test.go`, which fail without the fix. `TestACutOffBoxStillServesThePathsThatNoChangeBoreOn` holds the other side. The case passes on real boxes.

**Cost.** Such a tag has a new part, `-r` and the position. An earlier build still goes by its number, but sends the bytes again, fails an `If-Match`, and may lead the client back. A rerouted path's copy is sent once more.
A cookie has a pair for each rerouted path that its release doesn't cover. A bucket's settings have two new fields, and its rows of earlier rules one, which earlier builds ignore.
A stand-in, a 404 or a file that is older than the rules is looked up in as many as 33 sets of rules. Changes from before those, or that an earlier build applied, count for every path; a change of index or host name that it applied counts for none.
If a forced recovery gives up a change that a client has seen, that path is refused to it until the next release.
A file that is older than its host name has another tag there than at its bucket's path, and so a site's 404s have a tag and set the cookie.
`TestABucketKeepsWhatAChangeDoesNotNameAndAHostHasOneBucket` now expects the host name's position too.

**Attack.** An independent check ran random deploys, rollbacks and changes of fallback in 15 cuts of real boxes. None of 233 reads by cookie or tag went back, and none but a redirect was refused on a path that no change bore on.
After a forced recovery, publishing the name ended the refusal. Networks of mixed builds went on in step. The tests fail with the fix undone, and the changed one is as strict, since it still compares all the settings.
It found four things. A busy folder whose hash is the host name's key's gets a cookie refused the whole site in a cut, which is new (`busy-folder-refuses-a-whole-site`).
Unchanged files are also refused, newly, to a cookie that has had 300 404s under a dropped wildcard rule (`dead-links-fill-the-cookie`).
A box that has never heard of the host name answers 400, or from another bucket, as it did before (`unknown-host-name-ignores-what-was-seen`).
And a host name given during an upgrade leaves boxes with different tags for good, so a download begins again (`upgraded-boxes-tag-a-file-differently`).
