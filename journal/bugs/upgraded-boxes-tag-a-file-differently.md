# upgraded-boxes-tag-a-file-differently: a download began again at a box that tagged its file differently

**Found by** an independent check of [a fix](browser-goes-back-to-an-old-rewrite.md), which caused it.

**Showed.** A host name was given during a rolling upgrade. Boxes then tagged an older file differently for good, and `tidewater get`, broken off at one, fetched all of it again at another. The bytes were right.

**Cause.** A box where an earlier build applied the change doesn't know its position, so its tags have another `-r` part, or none. A box matches `If-Range` whatever that part is, but the Go client compared the text of the tags.

**Fix.** The Go client leaves that part out when it compares them.

**Open.** The tags still differ, so another client that compares them begins again. A 206 could spell the tag that the client holds, but one that resumed after its path was led away and back would then keep the old position,
and a box that is behind could lead it back: `TestACopyFromBeforeAPathWasLedAwayAndBackGetsANewTag` forbids that.
The earlier fix stays, since the old bug was worse: it served another bucket's bytes, and this only sends the right ones twice.

**Test.** `TestAReadIsResumedAtABoxThatDatesItsPathDifferently` in `client`, which fails without the fix. The case passes on real boxes.
`TestAResumeKeepsItsTagAtABoxThatKnowsMoreOfThePathsPast` in `internal/frontend/web` shows what is open.

**Cost.** The Go client knows one part of a tag's form.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. By reading, the rest of the tag still names the content, so the client can't join two files.
