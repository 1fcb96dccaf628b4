# freed-host-name-goes-back-to-its-site: a cut-off box served a site at a host name that a client had seen taken away

**Found by** a test of what [a fix](unknown-host-name-ignores-what-was-seen.md) left uncovered.

**Showed.** A bucket's host name was taken away in a cut, and given to no other. At that host name a client then read `/docs/page`, and had the object of the bucket `docs`.
With that answer's cookie or tag, the cut-off box answered 200 with the old site's `/docs/page`. On real boxes it did so after a 404, a 400 and the client's own `PUT` too.

**Cause.** A host name's position was kept with the bucket that had it. Once none had, a box couldn't tell it from a name that never was a site's, and put no position in the cookie or the tag.

**Fix.** The catalogue keeps the position at which each host name was last freed, and answers there carry it as a site's carry theirs. So do the 400 for a path that is no longer a name, and a write's cookie at any host name.
Beyond 1,024 names the older half are forgotten, and the highest of their positions stands for every host name that has none.

**Test.** `TestABrowserIsNotLedBackToASiteWhoseHostNameWasTakenAway`, which was expected to fail, and the one after it in `internal/frontend/web`, which fail without the fix. `buckets_test.go` in `internal/ledger/catalog` has the rows and their bound.
On real boxes all of those reads now get 503, and the bucket's other host name and the boxes' own are still served.

**Cost.** A setting, `freed-host/NAME`, for each name: at most 300 KB of a snapshot. No entry's effect depends on them, and an earlier build passes them on.
That build writes none, so a box that applied the entry before its upgrade notes nothing, and [tags a file differently](upgraded-boxes-tag-a-file-differently.md).
At a freed name, an older object's tag changes, so it is sent once more. Each forgetting, once in some 500 names, does that at every host name that is no site's. A box that has missed that many refuses there the clients of boxes that have not.
If a forced recovery gives up the freeing, a client that saw it is refused at the site until its next release, or until the name is freed again.

**Attack.** An independent check saw the tests in `internal/frontend/web` fail without the fix, and the case pass. On six real boxes it freed names during and after a rolling upgrade, then some 84,000 more, and had a box of each build take a snapshot.
Every box took every other's cookies and tags. A forced recovery that gave up the freeing had the cost above. If it gave up the giving too, the client was refused at a name that was no site's in either history, in three runs of three; the build before served it.
