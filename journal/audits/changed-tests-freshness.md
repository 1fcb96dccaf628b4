# Changed tests: freshness, and the fault check's judge

An independent check of those that have changed since c26a92f.

- `TestScripts` in `internal/read/version`: a wait of 10 s became 9 s, and a box with neither entries nor an opinion serves stale where it refused. Both are
  [the fix](../bugs/thin-link-worse-than-cut.md) itself. The refusal is still required of a box that is told of a change, and of a starved one that is answered.
- `TestABoxThatHasHeardThatItIsBehindServesNoOldVersion`: it had come to allow the stale answer after 5 s, where the fix needs 9 s. **Restored** to 9 s.
- `lab/faults/client_test.go`: a thief's site lost its extra second of patience. Stricter.
- `costOfOneChange` in `internal/ledger/naming`: the same limit, on the dearer of two orders. As strict.
- `lab/faults/judge`, cookies, calls, thefts, host names and deletions: each excuse is narrower than it was. Stricter.
- `lab/faults/judge/uploads.go`: looser, but only for a release's file that was saved twice, in a fault, with one upload out of reach. The product is right there.
- `lab/faults/services_test.go` and `visits_test.go`: calls that fail are now recorded. Stricter.

The check itself changed three, and somebody else should judge them. `withinReach` in `lab/sim/answers.go` has
[the excuse](../bugs/snapshot-needs-a-trusted-box.md) that `checkOldIsServed` had. `TestABoxThatIsBehindLearnsWhichNamesThatBearsOn` revokes under the tokens' real
prefix. And a test machine's wall clock in `internal/ledger/time_test.go` runs on through a suspension.

## A second check, of `withinReach`

It is looser than it was, by one excuse, and as strict as it should be. The excuse is the very function that `checkOldIsServed` uses, and is what
[the design](../../docs/design/custody.md#a-sick-disk) asks: a box that could not record entries refuses until it has them.

- It covers only a refusal, by a box whose disk the simulation did fill. An old version or a 404 that is given unmarked is still caught before it.
- It ends once the box has been in touch for 10 s with another that has all it may have missed. That is the furthest that any box had got, so it may be a little more than this one did miss.
- With `-disks`, seeds 0 to 89 had 3,887 reads that had to see a version, and it excused none.
- A planted bug had such a box go on refusing for 20 entries too many. Six of 24 seeds caught it, two of them by this rule.

[The guarantees](../../docs/GUARANTEES.md) name this refusal for an old or empty disk, and not for a full one. The other two changes were not looked at.

## Two tests of the read path

Both are stricter than they were, by an independent check.

- `TestABurstThatQueuesPastAReadsTimeGetsTheNewestVersions` in `internal/read/delivery`: a chunk's delay went from 390 to 790 ms, and it asserts the same. The product passes at both. With the
  fetcher's backlog taken out, or with `isOnlySlow`, it fails at 790 ms and passes at 390, so the old figure was too easy to show either loss. [Real links](../bugs/queue-brings-old-version.md) are harder still.
- `TestNothingOfANewEpochHidesAVersionThatWasGivenUp` in `internal/auth/session`: two clients that keep one cookie were added, and nothing was taken away. Those two fail without the
  positions after the dot, and all four fail if no lost position is gathered.

## A released version's wait, and a lost bound

An independent check of two more.

- `TestScripts` in `internal/read/version`: two lines with `Released: 3` demanded a refusal, and now demand a wait. The refusal on one box's word was [the bug](../bugs/thief-says-released.md), so the change is right.
  They are as strict: each fails if its wait is taken out, and a new line demands the refusal once the release is heard.
- `minVersion` in `internal/auth/session/lost_test.go` now counts a bound only if it is marked as lost. That is stricter where a bound is demanded, and fails without the mark.
  It is a little looser in the two places that demand none, which would now miss an unmarked bound. A planted bug of that kind still failed this test, at another line, and three others.

## The model of curl, and a ledger that is behind

An independent tester judged two changed helpers.

- `isCurl` in `internal/auth/session/jar_test.go` now lets an answer's last header end a cookie: **the change weakens no test.** The tests that use it pass under the old model too, and with the code from before
  the receipt, less the spare, `TestAJarThatBringsEndedPartsBackAndLeavesCookiesOutForgetsNothing` still fails. The model was not compared with real curl. But the receipt now keeps that test's jars small, so with it
  the spare can be taken out and no test of the package fails.
- `borrowingLedger.At` in `internal/read/delivery/loan_test.go` now hides versions beyond the box's position, as a real catalogue does: **stricter, and right.** Every older test in the file has the same result with it and without.
  Without it, the new test of [lent-head-hides-the-old-copy](../bugs/lent-head-hides-the-old-copy.md) misses its bug.

## The browser that was taken for curl

An independent tester judged `TestABrowserWhoseLateAnswersHaveBroughtEveryPartBackIsStillGivenParts`, which replaced `TestABrowserThatWasMistakenForSuchAJarIsGivenPartsAgain`.
**It is stricter for browsers.** The old test demanded the mistake itself. The new one has the same cookies and the same browsing, demands that six answers in flight lose nothing, and fails without the fix.
**One check was lost.** If `setSeen` no longer ends the receipt of a jar that brought its parts back, the old test fails, but now no test of the package does. That line now serves only a client that gives the name of curl.

## The jar without its spare, and the clients

An independent tester read each of these changes, and planted the bugs that are named.

| Test | What changed | Verdict |
|---|---|---|
| `TestNorDoesItWhenARecoveryHasGivenAVersionUp` | A client that has lost a name had to be given a listing of another folder. Now it must be given a file there, and the listing only once it has seen the name again. | **Looser about refusals, and as strict about wrong answers.** That refusal is the recorded cost of [the fix](../bugs/new-epoch-hides-a-lost-version.md). |
| The model of curl in `jar_test.go` | Cookies of one second expire, only 50 headers are heeded, the oldest 150 cookies are sent, and a request that is cut short shows nothing. | Fair to the new design. It always sends the whole when it has too many cookies, which real curl need not. |
| `TestAJarThatBringsEndedPartsBackAndLeavesCookiesOutForgetsNothing`, `…NeverHasMoreCookiesThanCurlSends` | Moved, with the same text. | The same limits. A refused request would now escape their check, but neither has one. Both pass if parts are not emptied, which four other tests catch. |
| `TestABrowserWhoseLateAnswersHaveBroughtEveryPartBackIsStillGivenParts` | It counts 48 cookies, where it looked for the receipt. | As strict: it fails if such a jar is given no more parts. |
| `TestACookieOfOneLedgerDoesNotPassForAnothersOfTheSameEpoch`, `TestNothingOfANewEpochHidesAVersionThatWasGivenUp`, `TestSimpleJarsThatSendOneRequestAtATime…` | More kinds of jar. The first takes the place of the known issue for a jar of one cookie. | Stricter. The first fails without the marks. |
| `TestAReleaseThatWasGivenUpHoldsItsBucketBackUntilTheNext`, `TestTwoRecoveriesIntoOneEpochAreToldApart` | They ask the methods that replaced the old ones. | As strict, and the second checks more. |
| The known issues of parallel curl, a lost name seen again, a subfolder known by a name below it, a given-up fallback's tag, a lent release's redirect, and two versions of one second | Each now fails where it was skipped. | Stricter. The first has 58 workloads of up to 399 polls for one of 300, and the last is a row of the table above it. |
| `TestASitesHeadersReplaceThePublishersOnEveryWayToAFile` | It revalidates with the host name's tag, and not the `PUT`'s. | As strict about a 304's headers. The 304 for the other tag was [the bug](../bugs/rollback-leaves-a-header.md). |
| "a redirect may go back to an older target…" in `client/js` | The box answers by path, since a redirected read is made twice. | As strict: it fails if the client takes an older version. |
| `TestAnOriginsRedirectKeepsTheLinkInsideTheBucket`, `statusByDate`, and the fake histories | Named fields, an optional argument, and the interface's new methods. | No check changed. |

## Queues, loans and relays

An independent tester read each of these changes, and planted the bugs that are named. None is looser than it was.

| Test | What changed | Verdict |
|---|---|---|
| `TestAHolderWhoseConnectionStallsInABurstIsNotTakenForCutOff` | It fails where it was skipped, with the same scenario. | Stricter. It fails if no silence is put down to a queue. |
| `TestHoldersThatAreHeardAgainInTurnDoNotUseUpARead` | The same. | Stricter. It fails if a search waits for those holders. |
| `TestTheFirstReadOfALentVersionByItsNumberIsServed` | The same. | Stricter. It fails without the wait. |
| `TestALoanWhoseBytesNeverCameLeavesTheOldCopyServed` | The same, and it demands version 1, marked stale. Its fake lender now says how far back a name is unbroken. | Stricter. It fails if no gap is crossed. |
| `TestABoxThatIsCutOffGoesByTheLoansThatItHasKept`, `TestALoanSaysHowFarBackItsNameHasNoDeletionOrRelease` | More cases. The old ones are as they were. | Stricter. |
| `TestReadsGoRoundABrokenRelay` | It has lost its skip. | Stricter. |
| `TestABoxWhoseSiteMateHasTakenAllOfTheUplinkIsNotTakenForCutOff`, `TestAHolderBeyondACutIsGivenUpInTimeThoughTheUplinkIsFull` | Three holders are silent, where one was. | As strict. But the second's 10 s hold only for its one clip: with three downloads on 2 Mbit/s, real boxes took up to 18 s. |
| `TestALeadInAQueueIsRemindedOnlyOfWhatIsStillWanted` | The site-mate's report comes after each step of time, and not before it. | It demands the same, and fails if a request that nobody waits for is never given up. |
| The fakes and helpers of `machine`, `locate`, `origin` and `delivery`, and the other tests of a queue | New methods, arguments, and a report's form on the wire. | No check changed. |

The new `TestAReadOutlastsASearchThatLateAnswersHaveLengthened` guards two changes. It failed with both taken out. Without the patience that an open question keeps, it failed in one run of two.
Without a read's time for one search it passed, and `TestScripts` failed.
