# What became of the doubtful limits, tests and documents

An independent reading of 0.2.0 listed limits that entered the documents after a failing run, tests that failed or had been eased,
and places where the documents disagreed. Each has its outcome here, under that list's number.

## Limits and tests

| | outcome |
| --- | --- |
| K9: no room for last copies | Narrowed, and open: `repair-leaves-no-room-for-last-copies`. |
| K10: a stolen box says that it has synced | Mended for any number of thieves with four or five voters, and with three for one thief if another box answers. The rest is open, with a proof. `TestNoNumberOfOrdinaryBoxesStandsInForAMajorityOfTheVoters` |
| K17: a disk put back with its credentials | Mended within one boot. After a reboot no fix is possible. `TestADiskThatIsPutBackWithItsProgressIsKnownToBeOldAfterAReboot` |
| K18: a hidden leaving | Mended for cuts, pauses and stalls of 5 s. Otherwise the box gets just what a waiting rival sends. `TestAWriteThatHasStalledForFiveSecondsUndoesNoLaterOne` |
| K22: older versions on starved, lossy links | Seen once more in 14 runs. Two causes are mended: `TestAFewLostPacketsAreNoReasonToServeAnOldVersion`, `TestANeighboursDemandCopyIsFoundInACutThoughTheNewsOfItWasLost`. The first run's records are gone, so it may have had others. |
| K26, K91, K124: refused uploads in `lost+found` | Fixed: `TestAnUploadGetsNo507WhileAHolderHasMissedItsRefusalAndTheLedgerHasNoEntry`. |
| K34: a stolen head holds restarted voters | Open. No fix is possible: restored voters get the same messages. `TestAThiefsHeadOfAnotherBranchDoesNotHoldVotersThatHaveAllJustStarted` |
| K35: a false queue holds a read | Open. A fix was tried, and gave old versions with no fault. [The two cases look alike](bugs/false-queue-holds-a-read.md). |
| K36: a slow thief holds a read | Mended, unless it is the only box that answers: `TestOneBoxThatAnswersLateHoldsAReadForUnderTenSeconds`. |
| K37: a thief spoils its site's reads | Open. [A fix was tried](bugs/stolen-lead-fails-its-sites-reads.md) for the failed reads, and costs honest thin links too much. None was for forged refusals, or the 9 s. |
| K38: a stolen box fills disks and `lost+found`, and slows repairs | Open. Its orders make no copy (`TestAThiefsOrdersTakeAtMostATenthOfAnyDisk`, first case). What it offers to `lost+found` is a publisher's signed intent, which nothing tells from an honest holder's. It can delay a repair: `stolen-stand-in-has-a-thin-links-time`. Rate limits were not tried. |
| K39: a caught box is chosen again | Fixed: `TestABoxThatWasCaughtLongAgoIsNoStandInWithALeaderOrWithout`. |
| K42, K97, K106: a burst of TLS handshakes | Open: no order can tell riders from strangers, so it depends on CPU alone. The wait is now bounded at 10 s. CI still leaves the attack out. `handshake-burst-delays-newcomers` |
| K43: a scan pushes out fetched objects | [Open](bugs/scan-pushes-out-fetched-objects.md), with a test. Nothing was tried. |
| K44: signed reads keep half of a port | Stays, as the price of never evicting them. It costs no rider or moving download its place. `TestStalledSignedReadsCostNeitherARiderNorAMovingSignedReadItsPlace` |
| K46: missing names overload the voters | [Mended](bugs/missing-names-cost-the-ledger-its-leader.md) on one machine. It was not run with 4,000 boxes, which is a known issue. |
| K47: an overloaded publisher | [Mended](bugs/thin-publisher-acknowledges-nothing.md). That it may be elected leader is a known issue. |
| K48: a cold start collapses | [Mended](bugs/cold-start-collapses.md). |
| K49: 35 s to get over a flood | Open: 40 s among 150 boxes. Holding fewer reads did not help. Its test now excuses only that symptom. |
| K50: a rotten catalogue panics | [Mended](bugs/rotten-catalogue-panics.md). |
| K51: a crowd that asks again at once | Gone: 371 reads a second at a capacity of 370, in one run. `TestACrowdThatAsksAgainAtOnceStillGetsItsShareOfLargeReads` |
| K52: a live run on three cores | It repeats. The lab's packet relay is starved, so every link stalls for 1.9 s. With a fourth core for the lab no read fails. journal/live-workloads.md |
| K53: a jar outgrows its headers | Mended at a box. Behind a stock nginx it is [open, and no fix is possible](bugs/cookie-burst-locks-out.md). |
| K54: a voter's drain doesn't end | It ends, after 49 to 69 s, once the dead box's graces have passed. With two living voters left it gets a clear 503. `TestATrustedBoxsDrainEndsThoughAnotherIsDead` |
| K55: no snapshot from an upgraded box | Gone with attestation. `TestAnOrdinaryBoxWhoseCatalogueDifferedGivesASnapshotInACut` |
| K56, K58, K83, K86 to K89: memory, pruning of backups, and speed | Not worked on. K83 is K98, and K87 now has [a test](bugs/slow-box-is-not-told-from-a-busy-one.md). |
| K57: confirmations pile up | They have a budget. Raft no longer waits for the mesh's lock. The 108 polls were not reproduced. |
| K59: late reads among 400 boxes | Its build was not kept. Neither [repeated](bugs/halved-cpu-serves-old-versions.md) nor shown gone: it is a known issue whose test passes. |
| K60: a late one-way cut | Mended: `TestACutThatComesAfterALateReadsLastSearchLeavesTimeForAnOlderVersion`. That read takes about 12 s. |
| K61: a future date | Mended: `TestABoxWhoseDateIsAheadLetsInANewcomerThatItHasYetToHearOf`. |
| K62: a box far behind refuses | Mended for quotas and expiry. The rest is open, and untried. `TestKnownIssueABoxThatIsBehindIsLentANameWhoseBucketHasNewSettings` |
| K63: a lent fallback's reload | Mended for sites of up to 2,048 names. `TestALentFallbackIsServedAgainToTheClientThatSawIt` |
| K64: a lone heal | Open. [No fix is possible](bugs/lone-heal-is-noticed-late.md) with probes that don't grow with the network. |
| K65, K66: a cookie tells few names apart | The first is K92, and mended. For the second [no fix is possible](bugs/cookie-hides-old-version.md). |
| K67, K69: a given-up version, and a bare least version | [No fix is possible](bugs/bare-least-version-is-refused-for-good.md): any other answer takes the client backwards. |
| K68: a host name whose freeing was given up | [Mended](bugs/lost-freeing-refuses-a-name-that-is-no-sites.md). |
| K70: a service's missing file | Open, as K94. |
| K71, K100: slow news with no leader | Open, for the same reason, and now [tested](bugs/news-is-slow-on-a-leaderless-side.md). |
| K72: a whole site restarts | [Open](bugs/restarting-site-refuses-its-riders.md), with a test. |
| K73: a call during a compilation | [Open](bugs/call-is-refused-while-its-service-compiles.md), with a test. |
| K74: a leader with slow syncs | It hands over after its first slow sync. `TestALeaderWhoseDiskAloneIsSlowHandsOver` |
| K75: S3's late 412 | Gone with the guard of K93. |
| K76: a crowd at a full origin bucket | Narrowed twice, and [open](bugs/origin-crowd-evicts-what-it-just-fetched.md), with a test. |
| K77: a `Get` beside its own watch | [Open](bugs/go-get-is-starved-by-its-own-watch.md), with a test. No fix keeps the client's promise. |
| K78: boxes tag a file differently | [Mended](bugs/upgraded-boxes-tag-a-file-differently.md). |
| K79: a burst of over 30 s | Open: [any bound has a larger burst](bugs/long-burst-is-refused-in-part.md). The old versions that such a burst also gave are mended. |
| K80: a pause sheds reads | Mended, and shown in unit tests. `pause-sheds-reads` |
| K81: a full port keeps newcomers out | Mended up to about 1,000 newcomers a second: they are served or refused. `full-port-leaves-newcomers-waiting` |
| K82: 507 though three boxes have room | Fixed: `TestTheOnlyThreeOfThousandsOfBoxesThatHaveRoomAreChosenAtOnce`. |
| K84: thousands of buckets expire late | Does not show: `TestManyBucketsExpireAsSoonAsOne` passed with 3,000, twice, in simulation. CI runs 200. |
| K85: an origin's statuses become 502 | [Mended](bugs/k85-origin-statuses-and-headers.md). |
| K90: two voters | Mended: fewer than three publish nothing. |
| K92: 25 names after a recovery | [Mended](bugs/recovery-shrinks-the-cookie.md). |
| K93: the dates of S3's 8 s | That guard and its clocks are gone. |
| K94: a service's missing file | [Open](bugs/service-refuses-a-deleted-file.md), after two attempts. |
| K95: three minutes before repair | [Mended](bugs/k08-many-dead-boxes-delay-repair.md). |
| K96: old voters, a lone voter, a revoked token's `vouch` | Mended. A recovery halts the boxes that it reaches, and can do no more for others. |
| K98: one name's writes go one at a time | Open, as a limit of speed with a quick 503. No new attempt. `TestTwoWritesOfOneNameShareATripToTheLeader` |
| K99: nothing is owed for 8 s after a start | [Mended](bugs/started-box-owes-no-new-version.md) for a box that is told of the change. One that is told nothing can't know. `TestABoxThatHasJustStartedServesNoVersionThatItKnowsToBeOld` |
| K101: fails on packet links | Not passed. Of the scenarios, 35 passed and 8 failed: one for the test's own fault, and seven on starved cores. Each passed with room. The soaks, floods and strangers were not run. [The runs](fault-check.md#with-format-5). |
| K102: passed only on a rerun behind NAT | All four passed at the first try on a fresh seed, with packets up to 623 ms late. The old failures were not traced. Attacks have still not been run there. |
| K103: set-up changed for NAT | Both pass on a fresh seed. The changes stay: a box behind NAT is ordinary, and two such sites have no path of their own. |
| K104: the outside check seldom holds | Still so: [its six runs](audits/judges-excuses.md) each met an open bug. |
| K105: the whole fault check is not run | [It was run](fault-check.md), and did not pass. |
| K107: `TLS_unread_answers` on crowded cores | The same cause, by the earlier trace. It passed 7 of 7 on four cores, twice at its limit. |
| K108: `HTTP2_bodies_that_wait` | Mended by `waiting-calls-bodies-starve-riders`. It fails 2 of 2 with that fix taken out, and passed 7 of 7 with it. |
| K109: four lost homes | The test is on main. Its 50 trials with four homes lost took 1.0 to 1.5 s, of the 2 s allowed. |
| K110: skips for known bugs | Each now fails once its bug is gone. |
| K111: a skip that hid a mended bug | It is an assertion. |
| K112: skipped unless asked for | In part. The starved box's attack always runs, and one link can be broken on packet links; each passed once. The large storm (8 cores) and the simulated overload (24 GB) still need their flags, and the large refill still skips on lossy stock TCP. |
| K113: CI reruns after the race detector crashes | Unchanged: the crash is Go's own, and was repeated with none of our code. `race-detector-crash` |
| K114: cookie tests deleted | Both are back, expected to fail (`cookie-hides-old-version`). So is the bound of 2,000 bytes (`settled-jar-passes-2000-bytes`). |
| K115: leaks in `intents/` | The simulation now fails on one stray byte, and found none. |
| K115: cases lost with format 4 | Back: `TestAmongRandomPutsAndDeploysNoneThatIsAbandonedUndoesALaterOne` (at the ledger, without the box's queue) and `TestACompletionRepeatedAtTheBoxWithItsPartsWaitsForATrustedHolderAndPublishesOnce`. |
| K116: a lagging box, and four releases | One release makes room again. The other is open: `lagging-box-is-stood-in-for-wholly`. |
| K116: the port is held to be not full | A full one has its own test, with the same bound. `TestAFullPortServesOrRefusesEachNewcomerAndKeepsNoneWaiting` |
| K117: 1,000-fold disks | Restored, and mended for copysets larger than the small disk: `TestLastCopiesGoToASmallDiskOneByOneIfTheirCopysetIsLargerThanIt`. |
| K118: memory only on a small machine | Also tested at 1,200 MB, with its port overfilled: a peak of 668. `TestStrangersKeepALargerBoxWithinItsMemory` |
| K119: eased tests | The audit of disks is restored. `-packets` runs as many networks as ever, only fewer at once. CI's simulated disks never grew. Five tests under `-nat` need their set-up, since a box behind NAT is ordinary. The test of 100 writes a second went with grouped writes. |
| K120: older and looser | The 11 s had already gone. A service's memory limit is tested with no retry (`TestAModuleThatGrowsItsTablesIsStoppedForItsMemoryEveryTime`). A miss's 22 ms stays, as an exact figure. The old check of waste is expected to fail (`small-objects-are-fetched-unread`). |
| K121: three cases don't reach their faults | Copies that do reach them pass: a cut-off leader's orders are refused, a real loss is reported, and publishing outlasts voters' drains. |
| K122: a service's 503 for a deleted file passed in silence | Both checks now report it by name, as `service-refuses-a-deleted-file`, and a full cookie's refusal as `cookie-hides-old-version`. Both bugs are open. `TestACookieExcusesARefusalOnlyByWhatItHasSeen` |
| K123: a later outage starts a repair's 60 s again; no variant's floor | The clock now stops only while a fault bars that repair: `TestAFaultDelaysARepairsDeadlineOnlyWhileItBarsTheRepair`. **Open:** a variant's floor is still unseen. Only a fault of the last 10 s now excuses a broken compressed answer. |
| K124: a 507 may end in `lost+found` | The excuse is gone (`custodyPlants`). |
| K125: status 3, and what is only noted | Status 3 is gone, for a starved machine too: `TestEveryAvoidableViolationGivesStatus1`. A signed splice is a violation. Unsigned splices, and clients that send nothing or drop a 404's tag, stay noted, as the contract allows. |
| K126: five excuses of the outside check | Calls, `get` and host names are owed answers in faults. The extra second is gone, and a rival that timed out is held to its connection's order (`faultPlants`). The 15 s after a change of address are the contract's. A fourth copy keeps its 150 s, since the contract gives it no deadline. |
| K127: 2 s of refusals excused | The excuse is gone. Two runs of 30 boxes and one of 150 broke no promise without it. |
| K136: TLS riders were never heard | The test went by the clock of a busy machine. It now counts [only its own time](audits/changed-tests-restored.md#what-was-then-done). A full port is K81. |
| K137: a tree of orders mends late | [Mended](bugs/deep-order-mends-late.md). |
| K138: hls.js on busy cores | Traced to CPU, and repeated with busy loops. The test excuses nothing, in CI or outside it, so it still fails on such cores. `hls-lags-on-busy-cores` |
| K139: the race detector crashed in `observe/usage` | It is K113. CI gives that package to the detector on one thread, and runs it on many without. |
| K140: stalled syncs broke `visible` in a soak | Its cause is [mended](bugs/slow-sync-refuses-unchanged-names.md). The stall was the machine's, so its seed can't show that. |

## Documents that disagreed

| | outcome |
| --- | --- |
| 1. Abandoned writes | Mended for cuts. What is left is a known issue, and the guarantee has no exception. |
| 2. A refused upload | The guarantee no longer allows it in `lost+found`. |
| 3. An old disk | The five seconds after a power cut are mended. A whole image is [a known bug](bugs/k17-restored-image-serves-a-deleted-file.md), and the guarantee has no exception. |
| 4. Reads with no voters | The guarantee that all other reads go on stands, and three kinds [break it](bugs/some-reads-need-the-voters.md). Each must be confirmed as current, which nobody can do without a majority. |
| 5. What publishing needs | Three voters, of which two are up. Two alone no longer publish. |
| 6. Last copies | [They are never paced](bugs/k01-last-copies-wait-when-most-sites-are-gone.md), and [a box that flaps gets no longer](bugs/flapping-box-is-replaced-late.md). |
| 7. A demand copy as the last | The guarantee stands. The design no longer calls it luck. |
| 8. Clocks | [No fix is possible](bugs/k40-slow-clock-prolongs-a-link.md) for a box that boots in a cut. A join needs most voters' clocks to agree, since a token's expiry has nothing else to go by. |
| 9. A thief and freshness | The 9 s stand, and are [broken](bugs/stolen-parent-keeps-a-frozen-guest-fresh.md) for a guest whose clocks all stop. |
| 10. `Tidewater-Min-Version` | By itself it never gets an older object. Only a client that also sends `Tidewater-Seen` does, and the interface now says so. |
| 11. "Never published" | An expired name has no version, so the promise doesn't apply. Its 404 is numbered above all that it had. |
| 12. The disk budget | The guarantee stands, and is [broken](bugs/ledger-is-outside-the-disk-limit.md): it bounds only copies and uploads. The catalogue can't be refused for want of budget, or a full box would never hear of a release. |
| 13. A keeper's copy | [Mended](bugs/k02-publish-is-confirmed-with-no-trusted-copy.md). |
| 14. `/readyz` | Not changed. A new network has nothing to serve, and 0.2.0's scripts wait for the first box's 200 before they start the second. The interface says so. |
| 15. An origin that is down | The guide was too short. An origin's `must-revalidate` is obeyed, and a purge is how a takedown is ended. |
| 16. `Idempotency-Key` | [Tries no longer race](bugs/tries-with-one-key-race.md). The hour stays, since every box keeps every receipt. A request is still sent again after a try that wrote nothing: no box can undo it, so the key must be passed on. |
| 17. A bad module | The example was wrong: browsers' modules must be publishable. It now makes the call. |
| 18. Private buckets' names | No page promised to hide them. SECURITY now names the metrics too. |
| 19. The interface | It changes only to end a bug, with a step in the changelog. |
| 20. Known issues | The page says which have no test. |
| 21. Unbuilt parts | No document of the project promises them. |

## Steps of the guides that did not work

| | outcome |
| --- | --- |
| Going back from an upgrade | [Mended](bugs/going-back-from-an-upgrade-loses-versions.md). |
| The end of an upgrade | [Mended](bugs/upgrade-ends-though-a-box-has-gone-back.md). |
| A restore after a rehearsal | [Mended](bugs/restore-takes-a-rehearsals-snapshot.md). |
| A restore with venues behind NAT | [Mended](bugs/restore-gives-up-what-boxes-behind-nat-have.md) at an address that they know. For a new one, the guide has them restarted first. |
| `init --from` as root | Mended. |
| A restore's third step alone | [Mended](bugs/restore-calls-lost-versions-whole.md). |
| Adding `--days` | The guide says to give both in one command. |
