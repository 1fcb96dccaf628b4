# Changed tests, from d7303520 to d48b1157

An independent check read each change to an existing test, judge, harness or line of CI. It went by the diff, and ran none of them.
It did not review new tests, but for a few that replace old ones.

## Weaker

| test | how |
| --- | --- |
| `mayKeep`, in `lab/sim` | A trusted box could hold only a version whose release it had missed. It may now hold any file under `released/` that is of no version, so a refused upload or a stray file there passes. |
| `TestTheSmallSideOfACutMakesThirdCopies…`, both | They count from the first copy, for which they wait five deadlines. One had to come within 15 s, or 120 s, of the grace. Last copies are no longer paced, so nothing bounds their rate. |
| `TestACopyWhoseRecordHasGoneUnseenIsHeldAndNotDeleted` | It runs only at format 4. At format 5, other tests have a missed release and a given-up version. |
| `TestAThiefThatKeptHeadsOfAnotherBranchCostsOneOrder` | The earlier head comes from the same thief. From a second box it now raises the alarm again, by design, so two thieves may cost two orders. |
| `TestAWriteWhoseClientsLeavingLiesBehindUnreadBytesUndoesNoLaterOne` | The old test was wrong, since its client never left. The new one fills the window. A leaving that is held up behind only 20 KB is not tried. |
| `locate/homes_test.go` | Three tests went with their rule. The one that replaces them allows twice the usual patience, and tries neither a long cut nor a second one. |
| `TestRidersWhoKeepAsking…`, both | The time for headers is now five minutes. The count that judges fairness is the same. |
| `TestAPublicAnswerIsReusedAsASharedCacheWould` | It repeats a call that is refused while its service compiles. |
| `TestABrowserIsNotHeldBackOnNamesThatItHasNeverRead`, and the jars of earlier builds | They now hold only for a browser's `User-Agent`. |
| `TestBoxesThatHaveMovedMeetAmongManyThoughHalfOfThemLie` | Each box has its own site, so no liar is a site-mate, though site-mates now take hints. |
| `TestABoxThatCannotRecordTheLedgerServesNothingOld` | It publishes once the box refuses reads, and not as soon as it is unready. The time between is not tried. |

## Still weak

- A simple jar's bound is 2,250 bytes. It was 2,400, and before that 2,000.
- Four tests that are expected to fail take any error for their symptom: overload-outlasts-its-flood, mute-cut-refuses-old-version,
  lent-fallback-refuses-a-reload and future-date-refuses-a-new-site-mate. Unlike the old skips, they fail once the bug is gone.

## As the contract now requires

- Bare S3 ranges: the tests of the 8 s guard went with it. That of a restarted leader's dates has moved to `writedate_test.go`.
- An origin's cookie with only a `max-age` gets 502.
- Tests with full keepers set `--allow-unkept`. So do `lab/bench` and `lab/scale`, which therefore don't run with the default.

## Gone with a behaviour

- Running beside format 3, and announcements of versions. Rolling upgrades start from d7303520, and the disks of all four formats are still opened.
- Publishing with one voter, which must now be refused.
- Silent holders are shown as out of reach, and not as lost. Answers to queries outlast their origin, from format 5.
- A damaged catalogue gives an error, and is not set aside by its opening.

The other changes are as strict as before, or stricter: a rename out of `floor/` is judged as a removal, two skips became assertions,
and a public address changes ten times. CI drops no step; `observe/usage` still runs with the race detector, on one thread.
