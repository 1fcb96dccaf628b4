# origin-takedown-is-bypassed: a deleted file of an origin is served under a doubled slash

**Found by** an independent tester of the clients.

**Showed.** With stock nginx as the origin, after `tidewater rm o/docs/leak.pdf` that name was 404, but `o/docs//leak.pdf` gave the file.
Also, an origin's redirect to `file?version=1.2` led its reader to a 400.

**Cause.** A deletion covers one name. `locate` passes empty segments on, and nginx merges them.
A redirect keeps its query, and a box takes `version` for its own parameter.

**Open.** No fix has been tried for either. Refusing empty segments would lose the real keys that have them at an S3 origin, and leave other
aliases, such as another case at an origin that ignores case. Only the origin knows which names are one file, so remove the file there too.
The redirect could be mended by dropping `version` from its query.

**Test.** `TestKnownIssueADoubledSlashReachesNoOtherNamesFile` in `internal/read/origin`, and
`TestKnownIssueAnOriginsRedirectWithAVersionOfItsOwnCanBeFollowed` in `internal/frontend/web`.
