# upgraded-boxes-tag-a-file-differently: a download began again at a box that tagged its file differently

**Found by** an independent check of [a fix](browser-goes-back-to-an-old-rewrite.md), which caused it.

**Showed.** A host name was given during a rolling upgrade. Boxes then tagged an older file differently for good, and `tidewater get`, broken off at one, fetched all of it again at another. The bytes were right.

**Cause.** A box where an earlier build applied the change doesn't know its position, so its tags have another `-r` part, or none. A box matches `If-Range` whatever that part is, but the Go client compared the text of the tags.

**Fix.** The Go client leaves that part out when it compares them.

The tags differed because the boxes' catalogues did. Those are now [made equal](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md) when format 5 begins.

**Test.** `TestAReadIsResumedAtABoxThatDatesItsPathDifferently` in `client`, which fails without the fix. The case passes on real boxes.
`TestABoxThatCountsAQuotaDifferentlyAcknowledgesNothingThatTheOthersRefuse` has a box whose row for a bucket differs.

**Cost.** The Go client knows one part of a tag's form.

**Attack.** An independent check saw the test fail without the fix, and the case pass on real boxes. By reading, the rest of the tag still names the content, so the client can't join two files.
