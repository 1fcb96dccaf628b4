# fsck-test-races-the-scrub: a test of `fsck` failed when the box mended the rot first

**Found by** `go test ./...` on two cores.

**Showed.** `TestABoxIsCheckedAndThenDrained` spoilt a copy, and `fsck` reported none.

**Cause.** The test's own. By the box's log and the clock, its scrub, which runs every 5 s, had found the rot a fifth of a second before the test ended, and the copy was mended.

**Fix.** If `fsck` passes, the test looks at the disk. It fails if the spoilt file is still there. Otherwise it spoils a copy again, three times at most, and `fsck` must report one.

**Cost.** None.

**Attack.** An independent check read the change. The old test was wrong, since `fsck` must pass once the scrub has mended the copy. The new one wants the same report, and fails at once if `fsck` passes over rot that is still there.
It would miss only an `fsck` that now and then mends a copy and doesn't say so.
