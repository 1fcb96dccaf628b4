# clients-at-a-host-name: at a site's host name, the clients gave another version, or another bucket's bytes

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** `get --version 105` at a site's host name gave version 106, and exited 0. When the box died, the JavaScript
client gave bucket `b`'s key `k` for the site's `b/k`.

**Cause.** A host name ignores `?version=`, and neither client checked the version that it got. They also failed over to the
URLs in `/-/boxes`, where a path begins with a bucket.

**Fix.** Both refuse any version but the one asked for. At a host name, `/-/boxes` and listings carry `Tidewater-Bucket`, and
a client that sees it keeps to the URLs that it was given.

**Test.** `TestAtASitesHostNameNoOtherVersionAndNoOtherBucketStandsIn` in `client`, its twin in JavaScript, and
`TestAClientIsToldThatItsHostNameIsASites` in `internal/frontend/web`. Each fails without the fix.

**Cost.** A new header, which both the box and the client must be new enough for. At a host name, failing over is left to
DNS.

**Attack.** An independent tester ran `get`, `put`, `rm` and the JavaScript client at a site's host name on real boxes, and
found nothing. Both clients refused an older version, and JavaScript learned of no other box; no box was killed.
