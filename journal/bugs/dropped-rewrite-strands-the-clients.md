# dropped-rewrite-strands-the-clients: a client that had read a path through a rewrite never took the 404 once the rule had gone

**Found by** an independent tester of the clients and connectors.

**Showed.** A deploy took a `200` rule away. curl got 404. The Go and JavaScript clients failed at every try, and their watches never said that the name was gone.

**Cause.** They kept the stand-in's number under the path. That name was never published, so its 404 had a lower number, as if the box were behind. A name that had been deleted earlier got 503.

**Fix.** At a host name, a box that has reached a client's least version, and knows the name to have been missing since before it, gives the 404 with that number.

At first that was all, so the 404 and the stand-in had one number, and a box that had yet to hear of the deploy gave such a client the stand-in again.
Now the 404 has the position at which the rules or the fallback last changed. So it has if the rule leads to no file, if the bucket has an origin, or if the client has asked to wait.
A stand-in that comes back unchanged is then below the client's number, which [the sibling's fix](moved-rewrite-strands-the-clients.md) sees to.

**Test.** `TestAClientThatSawARewriteIsToldThatItHasGone` and `TestAClientThatWasToldThatAStandInHasGoneIsNotGivenItAgain` in `internal/frontend/web`, which fail without the fix.
The first used to expect the stand-in's number, and now expects the release's. The second was expected to fail. On real boxes, one that was cut off with the old rule refused the 404's number.

**Cost.** A field in a bucket's settings, which earlier builds ignore, and which `TestABucketKeepsWhatAChangeDoesNotNameAndAHostHasOneBucket` now expects. A box that applied a change of fallback with such a build
still gives the stand-in's number for that change. A client that has had the 404, and knows nothing of `Tidewater-Rerouted`, is refused a stand-in that comes back unchanged, until that is published again.

**Attack.** An independent tester changed the rule in other ways on real boxes. Both clients were still stranded when it was pointed at an object that had been put
earlier, or at a missing file. So was the JavaScript client when it was dropped in a bucket with an origin.
After the second fix, an independent check found those ways mended on real boxes, and saw the tests fail with it undone. The changed test is as strict as it was. But a
watch of a missing or deleted name at a deployed site then made 20 requests a second, where it had made two or fewer (`watch-of-a-missing-name-spins`).
A further check read both changed tests. The first still asks for one exact number, and the old one was the number with which a box that was behind gave the stand-in again. The bucket's test still compares every field, and now has one more.
