# Finding tests that fail now and then

**Problem.** CI refused a change for a test that failed about 1 time in 10. With thousands of tests, others that fail 1 time in 100 matter as much, and repeating all of CI takes too long to find them.

## What was tried

All on four cores, each test in a process of its own, in about 45,000 runs.

| way | result |
| --- | --- |
| Build without the race detector, but with its random scheduler: an overlay of `runtime/proc.go` sets `randomizeScheduler`. | It ran about five times as fast as the detector. Three races in the product showed only after this, though the runs before it were fewer. |
| Repeat each test for the same time, and not the same number of times. | Every new find was in a test of under 3 s. |
| Rewrite each comparison that guards a `t.Error`, by an overlay, to record how near it came. Repeat those whose margin is less than their spread. | It pointed at three tests that were indeed flaky or nearly so, each of which had also failed by then. Most others were at a limit that they can't pass. |
| Repeat the new tests of real processes, about eight times each. | None failed. |

## What was found

| test | failed | cause |
| --- | --- | --- |
| polls after a leader's loss | 3 in 32 | [the product's](bugs/leaders-loss-sets-off-a-burst-of-challenges.md) |
| rolling kills | 1 in 25 | [the test's, and the product's for a marked write](bugs/retry-is-overtaken-by-its-first-try.md) |
| a dead box's entries | 1 in 100 | [the test's](bugs/two-stewards-record-one-silence.md) |
| an upload's two floor files | 11 in 400 | [the product's](bugs/orphans-reader-forgets-another-file.md) |
| making way for the floor | 2 in 372 | [the product's](bugs/one-shortage-evicts-twice.md) |
| a wide link in an order's tree | 7 in 400 | [the product's](bugs/displaced-order-believes-its-old-answer.md) |
| two of `deploy` | always, after another package's | [the tests'](bugs/tests-share-the-users-notes.md) |

## What is left

- `TestOnlyTheMonitorThreadGetsTheLongSlack` fails 32 times in 600 without the race detector, on crowded cores: five or six threads have the long slack. With it, as in CI, it passed 1,100 times. It was not traced.
- `TestAStreamOfConfirmationsGoesRoundAParentThatIsPaused` has taken up to 1.33 s of its 1.5, in 200 runs.
- Tests of over 5 s had one to three runs. The older tests of real processes, `internal/box`, `internal/service` and the fault checks were not repeated.
