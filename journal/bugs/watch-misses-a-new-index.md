# watch-misses-a-new-index: a watch of a folder's path stayed on the old index document

**Found by** an independent check of the clients' watches.

**Showed.** `f/` was watched at a site's host name, and the index document became another file of the same release. A plain read gave the new file. The Go and JavaScript watches gave nothing in 20 s, in 2 runs of 2.

**Cause.** A watch went by name, version and `Tidewater-Rerouted`, and none of those changed.

**Fix.** It is news too if the `ETag` stands for other bytes, and says that the path has led to them since later. So neither another encoding nor a box that is behind makes news. On real boxes both watches then gave the new file, in one run.

A page at another origin could not read the `ETag` if its bucket's CORS rules didn't expose it, so every rule now does. That has not been run in a browser.
An index document that is older is [another bug](moved-host-name-strands-the-clients.md).

**Test.** `TestAWatchFollowsAFolderToAnotherIndexOfTheSameRelease` in `client`, and its twin in `client/js/tidewater.test.js`, fail without the fix. So does `TestEveryRuleLetsAPageSeeTheETag` in `internal/httpd/reply`. It replaces a JavaScript test whose stand-in for a box hid the `ETag`, as no box now does.

**Cost.** The clients read more of an `ETag`'s form, and a rule can't hide that header from a page that it lets read the answer.

**Attack.** An independent check saw the Go test fail without the fix. On real boxes, once, both watches gave the new index, and gave nothing twice through changes of rules and a paused and a killed box.
A second check saw `TestEveryRuleLetsAPageSeeTheETag` fail without its fix. On real boxes, `GET` and `HEAD` of a folder exposed the `ETag` under a rule that didn't name it, and under a `_headers` file with a list of its own, and the tag changed with the index document. It ran no browser.
The old JavaScript test skipped while the bug showed, and the new one fails. But the new one looks only at the header, and leaves the watch to the twin above.
