# s3-retried-get-spliced: `aws s3 cp` wrote an older, shorter version over the start of a newer one

**Found by** an independent tester of clients and connectors.

**Showed.** A cut broke off the one `GET` of an 8 MB object. The tool asked again, got the version before, of 100 KB, and exited 0 with that and the newer one's tail.

**Cause.** The tool doesn't truncate its file, and the box checked only ranges.

**Fix.** After a `HEAD` and a `GET` that was broken off, the same `GET` is refused if it would bring another version. A listing [now counts as the `HEAD`](s3-sync-spliced-by-a-cut.md). A new `HEAD` ends that, and so does a minute.
See [s3-splice-guard-forgotten](s3-splice-guard-forgotten.md).
What is left is listed in [s3-download-spliced](s3-download-spliced.md).

**Test.** `TestAGetThatIsRepeatedIsNotAnsweredWithLessThanCameTheFirstTime` in `internal/frontend/s3/splice`, which fails without the fix. The tester's download now fails.

**Cost.** That refusal.

**Attack.** An independent tester repeated the case on real boxes with `aws s3 sync`, which sends no `HEAD`. It exited 0 with
the older version's 100 KB and part of the newer one's tail, in 2 runs of 2.
