# moved-rewrite-strands-the-clients: a client that read a path through a rewrite is refused it when the rule points at an older object

**Found by** an independent tester of the fix for [dropped-rewrite-strands-the-clients](dropped-rewrite-strands-the-clients.md), whose sibling it is.

**Showed.** A `200` rule led to version 23 of one name, and then to version 19 of another. A plain `GET` got that. The Go and JavaScript clients got 503 until it was published again. They also refused the 404 of a rule that
led to no file, or that was dropped in a bucket with an origin.

**Cause.** The clients keep one number for a path, and a stand-in's number is that of its own name.

**Fix.** The answers at a path are ordered by when they became its answer, which is no earlier than the rule that chose them. New rules already gave a release's own files a new number.
Any other stand-in keeps its version, and has the rule's position in `Tidewater-Rerouted`, which the clients remember in its place. `Tidewater-Min-Version` still never gets a lower version:
the refusal has that header too, and the clients then ask again without, and judge the answer themselves. The 404s are [the sibling's](dropped-rewrite-strands-the-clients.md).

**Test.** `TestAClientFollowsARewriteToAnOlderObjectAndNeverBack`, `TestAnOlderStandInIsNeverGivenForALeastVersion` and `TestAnotherNamesForgottenDeletionDoesNotEndARoute` in `internal/frontend/web`,
and one in `client/js`, which fail without the fix. They replace the test that was expected to fail, which asked for version 19 in answer to a least version of 23.
On real boxes both clients' watches followed a path through seven changes of its rule.

**Cost.** A new header. The Go client makes two requests for each read of such a stand-in. Once a client has had it, a box that lacks the last change of the rules refuses it, as it does a release's files, and so does a box of an earlier build.
A stand-in from before a forced recovery gets no number from rules that came after, since a later version of it may have been given up. So it is refused to such a client until it is published again.

**Attack.** Its tests fail with the fix undone. An independent check had both clients, and the JavaScript one in Chromium, follow seven changes of a rule on real boxes, and could not
make one go back past a released version in a cut. The fix caused one refusal: in a cut, the Go client was refused the stand-in that it had last read, if that had since
been published again (`rerouted-stand-in-refused-in-a-cut`). It missed a host name that moves to a bucket with older files (`moved-host-name-strands-the-clients`). The
test that was replaced was wrong, since it asked for less than a least version, and the new ones are stricter.
