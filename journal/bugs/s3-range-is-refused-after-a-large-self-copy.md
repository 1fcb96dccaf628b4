# s3-range-is-refused-after-a-large-self-copy: a copy's equal bytes passed for others

**Found by** an independent tester of large content.

**Showed.** After `aws` had copied 270 MB onto itself, each later download got 412.

**Cause.** A large multipart version's root depends on where its pieces were cut.

**Fix.** A whole copy, in one request or in parts, takes its source's root.

**Test.** `TestALargeCopyKeepsItsSourcesRootHoweverItIsCut`.

**Cost.** None. The same large file, sent twice in pieces of other sizes, still passes for other bytes.
