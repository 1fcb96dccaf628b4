# some-reads-need-the-voters: with every voter dead, three more kinds of read get 503

**Found by** an independent reading of the documents.

**Showed.** At a real box that still served plain reads, an S3 listing, a read with a full cookie jar, and a call that read a writable name each got 503. The guarantees name only unknown names and a publisher's S3 reads.

**Cause.** Each is confirmed with the leader.

**Open.** No fix is possible that keeps the other promises. A box can't tell dead voters from a cut behind which they go on. There, an old listing would have a tool delete new files, the jar's client could go backwards, and the call would not be serialisable.

**Test.** `TestWithEveryVoterDeadEveryKindOfReadGoesOn` in `lab/e2e/services` is expected to fail.
