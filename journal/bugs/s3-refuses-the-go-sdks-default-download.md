# s3-refuses-the-go-sdks-default-download: the Go SDK's transfer manager could download nothing

**Found by** an independent tester of the clients.

**Showed.** Each download got 501.

**Cause.** It begins with `partNumber=1`, which was refused.

**Fix.** Part 1 is the whole object.

**Test.** `TestTheFirstPartOfAnObjectIsAllOfIt` in `internal/frontend/s3`.

**Cost.** None.
