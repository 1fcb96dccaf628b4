# Changed tests: the catalogue

An independent check of the tests of the catalogue, retention, snapshots and releases that have changed since c26a92f.

- `TestARuleFreesADeletedName`, now `TestARuleSparesANameThatWasJustDeleted`: changed only as far as [the fix](../bugs/rm-erases-history.md) requires. That the name is
  freed in the end is held by `TestARuleKeepsADeletedNamesVersionsForADayAndThenFreesThem`, which is stricter, since it also loses an entry.
- `lab/e2e/sites/lost_test.go`: two scenarios were added, and none was changed.
- `internal/ledger/catalog/release_test.go`: one test was added.
- `internal/ledger/fuzz_test.go`: one more kind of message. Stricter.
- `lab/scale/patches.go`: the same two patches, in the file to which their lines moved. The second is turned round, as its condition was. As strict.

The check itself changed two, and somebody else should judge them. `applyOne` in `internal/ledger/catalog/members_test.go` passes each request through the leader's
test, where a join token's limits now are; every expectation is as it was. `FuzzHistory` has more seeds and fields, and one more comparison.

A later independent tester judged the deletion of `TestBoxesOfTwoBuildsMakeWayAlike`, and found it sound. That test could only skip or pass, and it fed the
catalogue a field that nothing sets any more. Of [the two that replace it](../bugs/upgrade-splits-origin-buckets.md), one fails if the field is set, and the
other without the entries that make way. Neither compares two builds, so that was done on real boxes, which agreed.

Another judged the two tests that 3a4eebd5 replaced, for [the ledger's room](../bugs/deletions-take-the-ledgers-room.md). They changed only as far as the fix
requires. The one that was expected to fail now binds, and covers publishes and deploys too. Of the other, the release at a full box is still demanded: the new
test fails if that is refused. A lone full box's refusal of a deletion was given up on purpose, since every voter stores the record whichever box takes it. One
small gap is left: only boxes with room are asked for a deletion while most voters are full, so the tests pass if a full box takes one.
