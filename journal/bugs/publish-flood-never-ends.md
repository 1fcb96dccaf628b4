# publish-flood-never-ends: a flood of 15 s stopped a box's publishing for good

**Found by** an independent check.

**Cause.** The gate's line kept uploads whose clients had left, and each arrival walked all of it.

**Fix.** [Queues that take turns, and a bound in an overload](../publish-flood.md).

**Test.** `internal/httpd/intake/flood_test.go`, `TestWritesThatAreLateAtThePortAreTurnedAwayOnlyInAFloodThatIsFailing`, and `TestAFloodOfPublishesCostsOnlyRefusals` in the fault check.

**Cost.** In an overload, a write whose client has left may be dropped.
