# js-watch-confuses-names-of-one-release: a watch missed its path's move to another file of the same release

**Found by** an independent check of the clients.

**Showed.** On real boxes, a page watched a path that redirected to one file of a release. A deploy led it to another, and a minute later the page still showed the first.
The Go client followed that, but missed the same change of a `200` rule. `tidewater watch` goes by the Go client.

**Cause.** All the files of a release have one number. The JavaScript watch compared only that. The Go one compared the name too, which a rewrite doesn't change.

**Fix.** Both compare the name that answered, its version, and the position of the rule that chose it, from `Tidewater-Rerouted`.

**Test.** `TestWatchesFollowAPathAmongTheFilesOfOneRelease` in `lab/e2e/sites` fails with either client's fix undone. So do `TestAWatchFollowsARewriteToAnotherFileOfTheSameRelease` in `client`, and two in `client/js`.

**Cost.** A watch of a rewritten path gives its version once more when the site's rules change, even if it leads where it did.

**Attack.** An independent check saw the three tests in `client` and `client/js` fail with the fix undone. On real boxes, Go and Node followed redirects, rewrites and a redirect to a rewrite, also with a box paused or killed, and gave each change once. The clients before the fix missed several.
One sibling remained, as before the fix: when a folder's index document became another file of the same release, neither watch gave anything in 20 s, in 2 runs of 2. `Tidewater-Rerouted` doesn't cover [the index](moved-host-name-strands-the-clients.md).
