# origin-takedown-is-bypassed: a deleted file of an origin is served under a doubled slash

**Found by** an independent tester of the clients.

**Showed.** With stock nginx as the origin, after `tidewater rm o/docs/leak.pdf` that name was 404, but `o/docs//leak.pdf` gave the file.
Also, an origin's redirect to `file?version=1.2` led its reader to a 400.

**Cause.** A deletion covers one name. `locate` passes empty segments on, and nginx merges them.
A redirect keeps its query, and a box takes `version` for its own parameter.

**Fix.** Each read of an origin's key looks up its canonical name: slashes merged, no query, and a folder's index document. If a publisher has written or deleted
that, the read gets 404, whatever was fetched before. Refusing empty segments would have lost the real keys that have them at an S3 origin.
Only the origin knows other aliases, such as another case. A redirect that leads back to a box's own URL loses its `version`.

**Test.** `TestAnOriginIsAskedWhatItsReadersAsk` in `lab/e2e/buckets`, and `TestAnOriginsRedirectWithAVersionOfItsOwnCanBeFollowed` in `internal/frontend/web`.
