# deploy-over-a-thin-uplink-times-itself-out: a deploy breaks off uploads that are moving

**Found by** an independent tester.

**Showed.** Ten files, of 12 MB in all, were broken off after 68 s at 1 Mbit/s. The deploy began them again, or failed.

**Cause.** Each upload has the time that 50 KB/s needs, while 32 or more share the link.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueADeployBreaksOffNoUploadThatIsMoving` in `internal/cli` is expected to fail.
