# dropped-rewrite-strands-the-clients: a client that had read a path through a rewrite never took the 404 once the rule had gone

**Found by** an independent tester of the clients and connectors.

**Showed.** A deploy took a `200` rule away. curl got 404. The Go and JavaScript clients failed at every try, and their watches never said that the name was gone.

**Cause.** They kept the stand-in's number under the path. That name was never published, so its 404 had a lower number, as if the box were behind. A name that had been deleted earlier got 503.

**Fix.** At a host name, a box that has reached a client's least version, and knows the name to have been missing since before it, gives the 404 with that number.

**Open.** The 404 and the stand-in then have one number, so a box that has yet to hear of the deploy may give such a client the stand-in again. It is marked stale if that is after 10 s.
The 404 could have the release's number. But a stand-in that came back unchanged, as when a bucket's fallback is set again, would then be refused to that client for good. That was not built.

**Test.** `TestAClientThatSawARewriteIsToldThatItHasGone` in `internal/frontend/web`, which fails without the fix. The tester's script passes.
`TestKnownIssueAClientThatWasToldThatARewriteHasGoneIsNotGivenItAgain` is expected to fail.

**Cost.** None.

**Attack.** An independent tester changed the rule in other ways on real boxes. Both clients were still stranded when it was pointed at an object that had been put
earlier, or at a missing file. So was the JavaScript client when it was dropped in a bucket with an origin.
