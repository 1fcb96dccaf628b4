# Bugs

One file for each bug: who found it, how it showed, its cause, its fix, its test and what the fix cost. **Attack** is what somebody
else found on trying to break the fix. A *case* is the script with which a reviewer first showed the bug, on real boxes or in Go.

## Still open

[The known issues](../../docs/known-issues.md) has these by symptom. A test that is named here is expected to fail.

| bug | what went wrong | test |
| --- | --- | --- |
| [a-wrong-date-leaves-s3-sync-skipping-edits](a-wrong-date-leaves-s3-sync-skipping-edits.md) | one wrong date is handed down to a name's later versions | `TestKnownIssueAVersionIsNotDatedAheadOnceTheVotersClocksAreRightAgain` |
| [bare-least-version-is-refused-for-good](bare-least-version-is-refused-for-good.md) | a client that sends only a number is refused where a path now leads to an older file | `TestAClientThatSendsOnlyAGivenUpFallbacksNumberIsServedOnceThatIsPublishedAgain` |
| [box-that-moves-with-no-gateway-keeps-its-dead-address](box-that-moves-with-no-gateway-keeps-its-dead-address.md) | a box that gets a new lease in a cut goes on giving its old address | `TestKnownIssueABoxFollowsANewLeaseThatHasNoGateway` |
| [call-is-refused-while-its-service-compiles](call-is-refused-while-its-service-compiles.md) | a first call gets 503 after 9 s | `TestACallIsAnsweredHoweverLongItsServiceTakesToCompile` |
| [cookie-burst-locks-out](cookie-burst-locks-out.md) | a burst of answers can leave a client more cookies than a request may carry | `TestAJarWithNoLimitStaysWithinAProxysEightKilobytesAfterAnyBurst` |
| [cookie-hides-old-version](cookie-hides-old-version.md) | in a cut, a client whose cookie is full is refused an old version that others get | `TestKnownIssueACurlWithFiftyRequestsAlwaysInFlightForgetsNothingAndIsNotRefused`, `TestKnownIssueAFullCookieDoesNotRuleOutTheVersionThatItsClientLastSaw`, `TestKnownIssueAJarWithNoBrowsersNameIsNotRefusedAfterALargeFirstBurst` |
| [cookies-refuse-a-read-by-number-in-a-cut](cookies-refuse-a-read-by-number-in-a-cut.md) | after a burst, cookies refuse `?version=N` in a cut | `TestKnownIssueABurstsCookiesDoNotRefuseAReadByNumberInACut` |
| [dead-boxes-in-most-sites-pass-for-a-cut](dead-boxes-in-most-sites-pass-for-a-cut.md) | a last copy waited over a minute for its repair, though every site was in reach | `TestALastCopyMeetsTheDeadlineThoughMostSitesAreWhollyDead` |
| [deploy-over-a-thin-uplink-times-itself-out](deploy-over-a-thin-uplink-times-itself-out.md) | a deploy breaks off uploads that are moving | `TestKnownIssueADeployBreaksOffNoUploadThatIsMoving` |
| [deploy-runs-out-of-open-files](deploy-runs-out-of-open-files.md) | a deploy of many files fails under a low limit of open files | `TestKnownIssueADeployKeepsWithinItsLimitOfOpenFiles` |
| [expected-file-is-dropped-before-its-next-has-come](expected-file-is-dropped-before-its-next-has-come.md) | a venue keeps neither version of an expected file whole | `TestKnownIssueAVenueKeepsAVersionUntilAllItsBoxesHaveTheirShareOfTheNext` |
| [false-queue-holds-a-read](false-queue-holds-a-read.md) | a stolen box can have its site-mates' reads in a cut wait 30 s | `TestKnownIssueASiteMateThatReportsAQueueInACutOnlyDelaysTheOldVersion`, `TestKnownIssueAFalseReportOfAQueueHoldsAReadForUnderTenSeconds` |
| [float-keeps-the-routers-address-after-its-reboot](float-keeps-the-routers-address-after-its-reboot.md) | a box keeps an address whose owner was off for a moment | `TestKnownIssueAnotherMachineHasItsAddressBackAfterItsReboot` |
| [get-to-a-pipe-holds-the-whole-file-in-memory](get-to-a-pipe-holds-the-whole-file-in-memory.md) | `get` to standard output needs memory for the whole version | `TestKnownIssueAGetToStandardOutputNeverHasAllOfALargeVersionInMemory` |
| [go-get-is-starved-by-its-own-puts](go-get-is-starved-by-its-own-puts.md) | a slow `Get` fails while its `Client` keeps publishing that name | `TestAGetEndsThoughItsClientKeepsPublishingThatName` |
| [handshake-burst-delays-newcomers](handshake-burst-delays-newcomers.md) | a rider who connects within a burst of TLS handshakes waits for the burst | `TestKnownIssueRidersWithinABurstOfHandshakesAreServedInTime` |
| [heal-refuses-everything](heal-refuses-everything.md) | a box that is far behind refuses calls and an origin's files under new settings | `TestKnownIssueALateBoxServesAnOriginsFileUnderNewSettings` |
| [http3-rider-hangs-when-its-path-narrows](http3-rider-hangs-when-its-path-narrows.md) | HTTP/3 goes on sending datagrams that its path no longer takes | `TestKnownIssueAnHTTP3RiderIsServedAfterItsPathNarrows` |
| [hung-sync-refuses-changed-names](hung-sync-refuses-changed-names.md) | a box whose syncs hang refuses what has changed, though it is in touch | `TestKnownIssueABoxWhoseSyncsHangServesEveryNameAsItNowIs` |
| [k10-stolen-box-says-it-has-synced](k10-stolen-box-says-it-has-synced.md) | an ordinary box was believed when it said that it had synced an entry | `TestKnownIssueTwoStolenBoxesDoNotStandInForAVoterThatIsDown` |
| [k17-restored-image-serves-a-deleted-file](k17-restored-image-serves-a-deleted-file.md) | a box that was put back with its credentials served a deleted file | `TestKnownIssueAnImageThatIsPutBackIsKnownToBeOldAfterAReboot` |
| [k40-slow-clock-prolongs-a-link](k40-slow-clock-prolongs-a-link.md) | a box that boots in a cut with a slow clock honours expired links | `TestKnownIssueAHardwareClockThatLostTimeWhileItsMachineWasOffProlongsNoLink` |
| [lagging-box-is-stood-in-for-wholly](lagging-box-is-stood-in-for-wholly.md) | a box that hears nothing of the ledger has all its copies made again | `TestOnlyTheCopiesThatABoxCannotAccountForAreMadeAgainWhenItFallsBehind` |
| [last-box-drops-a-stadiums-floating-addresses](last-box-drops-a-stadiums-floating-addresses.md) | one core can't hold 300 floating addresses | none |
| [late-box-refuses-half-of-200-changed-names](late-box-refuses-half-of-200-changed-names.md) | a box that catches up on a thin link refuses many changed names | `TestKnownIssueALateBoxServesTwoHundredChangedNamesAtOnceOverAFullLink` |
| [late-links-are-kept-full](late-links-are-kept-full.md) | once every link is seconds late, the boxes' own traffic grows, and publishing can stop for minutes | none: the polls are mended, and the probes need real links |
| [late-one-way-cut-holds-a-read](late-one-way-cut-holds-a-read.md) | a read that meets a one-way cut in its last seconds takes over 10 s | `TestAReadThatMeetsAOneWayCutInItsLastSecondsEndsWithinTen` |
| [late-site-mates-hide-their-copies-in-a-cut](late-site-mates-hide-their-copies-in-a-cut.md) | a late box can't find what its site-mate fetched by an excerpt | `TestKnownIssueALateBoxFindsInACutWhatItsSiteMateFetchedByAnExcerpt` |
| [ledger-is-outside-the-disk-limit](ledger-is-outside-the-disk-limit.md) | a box's data directory can be larger than `--disk-mb` | `TestAllOfABoxsDataDirectoryStaysWithinItsLimit` |
| [lone-heal-is-noticed-late](lone-heal-is-noticed-late.md) | among many silent sites, a heal that nothing waits for may take over 10 s to be noticed | `TestKnownIssueEverySilentSiteIsProbedWithinTenSeconds` |
| [long-burst-is-refused-in-part](long-burst-is-refused-in-part.md) | a burst that needs over 30 s of a thin uplink is refused in part | `TestKnownIssueABurstThatNeedsOverThirtySecondsOfTheUplinkIsAllServed` |
| [news-is-slow-on-a-leaderless-side](news-is-slow-on-a-leaderless-side.md) | news can take over 10 s to cross a side of a cut that has no leader | `TestKnownIssueNewsCrossesEverySideOfACutInTenSeconds` |
| [old-version-crowds-out-an-expected-file](old-version-crowds-out-an-expected-file.md) | one file's two versions take an unchanged file's room | `TestKnownIssueAnUnchangedFileIsKeptWhileAnothersNextVersionComes` |
| [one-broken-link-hangs-a-boxs-publishes](one-broken-link-hangs-a-boxs-publishes.md) | a box that reaches every voter but the leader can't publish | `TestKnownIssueAVoterThatReachesAllButTheLeaderCanPublish` |
| [one-names-writes-go-one-at-a-time](one-names-writes-go-one-at-a-time.md) | a box commits 9 to 39 writes of one name a second | `TestTwoWritesOfOneNameShareATripToTheLeader` |
| [origin-crowd-evicts-what-it-just-fetched](origin-crowd-evicts-what-it-just-fetched.md) | in a crowd, an origin's object made way before its reader had it | `TestKnownIssueMoreFetchesAtOnceThanABucketsShareAreAllKeptForTheirReaders` |
| [origin-file-dated-ahead-is-fetched-whole-each-second](origin-file-dated-ahead-is-fetched-whole-each-second.md) | an origin's file with a date in the future is never confirmed | `TestKnownIssueAFileThatIsDatedAheadIsNotFetchedWholeEachSecond` |
| [other-sites-host-names-lock-riders-out-of-a-cut-off-box](other-sites-host-names-lock-riders-out-of-a-cut-off-box.md) | freeing over 1,024 host names refuses riders at others | `TestKnownIssueFreeingOtherHostNamesRefusesNoRiderInACut` |
| [overload-outlasts-its-flood](overload-outlasts-its-flood.md) | starved boxes take 40 s to get over a flood, and refuse a few reads after their limit has gone | `TestKnownIssueStarvedBoxesGetOverAFloodInTime` |
| [proxy-hides-an-abandoned-write](proxy-hides-an-abandoned-write.md) | a write that was given up behind a proxy undoes a later one | `TestKnownIssueAWriteThatAProxyHoldsUndoesNoLaterOneOfAnotherClients` |
| [redirect-to-the-same-path-locks-the-clients-out](redirect-to-the-same-path-locks-the-clients-out.md) | a redirect to the same path at another site passes for a step back | `TestKnownIssueARedirectToTheSamePathAtAnotherSiteIsFollowed` |
| [redirects-that-differ-by-query-lock-the-clients-out](redirects-that-differ-by-query-lock-the-clients-out.md) | two targets that differ only by their query pass for one name | `TestKnownIssueRedirectsWhoseTargetsDifferOnlyByQueryAreOfTwoNames` |
| [repair-leaves-no-room-for-last-copies](repair-leaves-no-room-for-last-copies.md) | third copies may fill disks of like size | `TestKnownIssueALastCopyFindsRoomForASecondAfterAnEarlierRepair` |
| [restarting-site-refuses-its-riders](restarting-site-refuses-its-riders.md) | when a whole site restarts, its riders are refused for a few seconds | `TestABoxThatIsStartingWithNoSiteMateToServeItsRidersRefusesNone` |
| [restore-gives-up-what-boxes-behind-nat-have](restore-gives-up-what-boxes-behind-nat-have.md) | a restore took running boxes behind NAT for silent | `TestKnownIssueARecoveryAtANewAddressHearsARunningBoxBehindNAT` |
| [resume-at-an-origins-host-name-asks-the-origin](resume-at-an-origins-host-name-asks-the-origin.md) | the Go client can't resume at the host name of a bucket with an origin | `TestKnownIssueADownloadResumesAtTheHostNameOfABucketWithAnOrigin` |
| [returning-box-judges-parts-apart](returning-box-judges-parts-apart.md) | a box that was off may delete older trash for a version that doesn't fit | `TestKnownIssueALargeVersionWhoseErasureABoxMissedPushesOutNoOlderTrash` |
| [riders-behind-a-firewall-hang-when-an-address-moves](riders-behind-a-firewall-hang-when-an-address-moves.md) | a stateful router drops the prompt that resets riders | none |
| [s3-first-range-comes-last](s3-first-range-comes-last.md) | an S3 tool with no `If-Match` can still join two versions | `TestKnownIssueABareDownloadThatAsksForItsFirstRangeLastJoinsNoVersions` |
| [s3-range-is-refused-once-another-name-expires](s3-range-is-refused-once-another-name-expires.md) | one expiry shut old S3 tools out of a whole bucket | `TestANewNameIsNotTakenForAnyOfManyThatWereForgotten` |
| [scan-pushes-out-fetched-objects](scan-pushes-out-fetched-objects.md) | any reader can have a bucket's fetched objects released, by reading more than its quota | `TestAScanOfAnOriginPushesOutNothingThatOthersRead` |
| [second-stolen-head-costs-another-order](second-stolen-head-costs-another-order.md) | each stolen box with a head of a dismissed branch can raise the alarm again | `TestASecondThiefsEarlierHeadOfADismissedBranchCostsNoSecondOrder` |
| [service-refuses-a-deleted-file](service-refuses-a-deleted-file.md) | a cut-off box refused a service's look at a deleted file, for a client that was ahead on any other name | `TestABoxThatIsCutOffSaysThatADeletedFileIsMissingToAClientThatIsAheadOnAnotherName` |
| [services-own-etag-locks-the-clients-out](services-own-etag-locks-the-clients-out.md) | a service's `ETag` was taken for a position | `TestKnownIssueAServicesOwnETagIsNotTakenForAVersion` |
| [settled-jar-passes-2000-bytes](settled-jar-passes-2000-bytes.md) | a client that sends one request at a time may have over 2,000 bytes of cookies | `TestKnownIssueAJarThatSendsOneRequestAtATimeStaysWithin2000Bytes` |
| [short-link-ends-a-long-links-cookie](short-link-ends-a-long-links-cookie.md) | a short link replaces a long one's cookie | `TestKnownIssueAShortLinkLeavesALongLinksCookieAlone` |
| [slow-box-is-not-told-from-a-busy-one](slow-box-is-not-told-from-a-busy-one.md) | near saturation, a slow box may keep its roles | `TestAPeerThatIsAlwaysSlowIsFoundAmongOthersThatAreSometimesBusy` |
| [some-reads-need-the-voters](some-reads-need-the-voters.md) | with every voter dead, three more kinds of read get 503 | `TestWithEveryVoterDeadEveryKindOfReadGoesOn` |
| [stale-start-refuses-a-client-that-looks-the-same](stale-start-refuses-a-client-that-looks-the-same.md) | one client's stale S3 download costs another its ranges | `TestKnownIssueAStaleStartRefusesNoOtherClientThatLooksTheSame` |
| [starved-box-neither-answers-nor-refuses](starved-box-neither-answers-nor-refuses.md) | with a third of its CPU, a site left reads unanswered for 10 s | none |
| [stolen-head-holds-restarted-voters](stolen-head-holds-restarted-voters.md) | a stolen box's head of a given-up branch holds voters that have all just started | `TestAThiefsHeadOfAnotherBranchDoesNotHoldVotersThatHaveAllJustStarted` |
| [stolen-lead-fails-its-sites-reads](stolen-lead-fails-its-sites-reads.md) | a stolen box can make its site-mates' reads fail, with honest holders in reach | `TestKnownIssueAStolenLeadCannotFailItsSiteMatesRead` |
| [stolen-stand-in-has-a-thin-links-time](stolen-stand-in-has-a-thin-links-time.md) | a thief slows a repair by more than the minute that was promised | `TestKnownIssueAStolenStandInIsSoonReplacedHoweverMuchItWasGiven` |
| [trash-without-proof-is-kept-once](trash-without-proof-is-kept-once.md) | a file that a rule erased may be in only one trash | `TestWhatARuleErasedIsCopiedAgainThoughTheLedgerHasForgottenWhoErasedWhat` |
| [uncommitted-upload-is-held](uncommitted-upload-is-held.md) | a trusted box that missed the end of a failed upload holds its bytes for 30 days | `TestAFailedUploadWhoseEndNoTrustedHolderSawIsNotHeld` |
| [undo-counts-twice-toward-a-quota](undo-counts-twice-toward-a-quota.md) | a version that an undo brought back takes room twice | `TestARepeatTakesNoMoreOfAQuotaThanItsOriginal` |
| [venues-behind-nat-lose-each-other-with-the-trusted-boxes](venues-behind-nat-lose-each-other-with-the-trusted-boxes.md) | venues behind NAT can't reach each other once every box that can be dialled is dead | `TestKnownIssueBoxesBehindNATStillReachEachOtherOnceAllThatCanBeDialledAreDead` |
| [voters-clocks-set-back-revive-an-expired-token](voters-clocks-set-back-revive-an-expired-token.md) | what has expired is good again once most voters' clocks go back | `TestKnownIssueWhatHasExpiredStaysSoThoughMostVotersClocksGoBack` |

## Limits

These are not mended. [An independent check](../refuting-the-limits.md) found no cure that keeps the other promises, so [the guarantees](../../docs/GUARANTEES.md#what-all-of-them-assume) state them.

| bug | what goes wrong |
| --- | --- |
| [deploy-publishes-what-an-unknown-guard-covers](deploy-publishes-what-an-unknown-guard-covers.md) | `deploy` passed any guard whose form it didn't know |
| [end-of-upgrade-lets-an-s3-range-join-two-versions](end-of-upgrade-lets-an-s3-range-join-two-versions.md) | a download that spanned an expiry and the end of an upgrade joined two versions |
| [k06-unawaited-last-write-is-dropped](k06-unawaited-last-write-is-dropped.md) | an unanswered write on an old connection is dropped |
| [odd-cookie-jar-goes-backwards](odd-cookie-jar-goes-backwards.md) | a jar that keeps fewer cookies than it should can go backwards after a burst |
| [s3-copy-postdates-anothers-upload](s3-copy-postdates-anothers-upload.md) | `aws s3 sync` skips an edit that was made during an upload |

## Ended with format 7

| bug | what went wrong |
| --- | --- |
| [abandoned-http2-write-undoes-a-later-one](abandoned-http2-write-undoes-a-later-one.md) | a write that was given up over HTTP/2 replaced an acknowledged one |
| [aborted-upload-comes-back](aborted-upload-comes-back.md) | an upload that was given up was opened again |
| [aborted-upload-still-fills-the-quota](aborted-upload-still-fills-the-quota.md) | pieces of an upload that was given up stayed for an hour |
| [audit-misses-an-upload-given-up](audit-misses-an-upload-given-up.md) | an order was not in the audit trail |
| [box-restored-by-cp-serves-a-deleted-file](box-restored-by-cp-serves-a-deleted-file.md) | files that were copied over the old ones passed for the originals |
| [box-with-room-goes-back-once-its-lead-is-gone](box-with-room-goes-back-once-its-lead-is-gone.md) | a box with an empty disk served an older version than it had before |
| [broken-large-upload-empties-the-trash](broken-large-upload-empties-the-trash.md) | an upload that was never published deleted every box's trash |
| [broken-off-undo-leaves-a-box-crashing](broken-off-undo-leaves-a-box-crashing.md) | a second trial ended the first program's probation |
| [burst-of-reads-keeps-the-news-from-a-site](burst-of-reads-keeps-the-news-from-a-site.md) | one second's reads kept the ledger's news from a site for half a minute |
| [busy-leader-keeps-the-lead-after-a-relief](busy-leader-keeps-the-lead-after-a-relief.md) | after one relief, a leader that took every publish stayed for ten minutes |
| [call-is-told-403-after-its-payment-was-sent](call-is-told-403-after-its-payment-was-sent.md) | a status said that a call had no effect, though it had paid |
| [certificate-drops-a-bundle-without-a-word](certificate-drops-a-bundle-without-a-word.md) | an intermediate in a `.p7b` was left out |
| [crowd-at-a-cut-is-refused-old-versions-and-held-reads](crowd-at-a-cut-is-refused-old-versions-and-held-reads.md) | the first pools refused a crowd at the start of a cut |
| [crowded-late-box-calls-a-public-file-private](crowded-late-box-calls-a-public-file-private.md) | a box that knew it was behind gave 401 |
| [deploy-drops-an-order-whose-payment-was-sent](deploy-drops-an-order-whose-payment-was-sent.md) | an order was paid for and not saved |
| [deploy-of-a-day-old-release-fails](deploy-of-a-day-old-release-fails.md) | a day later, a deploy uploaded sound files again, and then failed |
| [displaced-order-believes-its-old-answer](displaced-order-believes-its-old-answer.md) | a site was sent none of a stream for some seconds |
| [drain-strands-kept-copies-that-a-restore-gave-up](drain-strands-kept-copies-that-a-restore-gave-up.md) | a drain never ended, and 17 versions stayed out of `lost+found` |
| [each-buckets-change-rereads-every-bucket](each-buckets-change-rereads-every-bucket.md) | a change of one bucket cost every box time for all of them |
| [emptying-the-trash-inflates-its-share](emptying-the-trash-inflates-its-share.md) | a box believed in more room than its file system has |
| [erased-file-stays-on-a-box-that-was-off](erased-file-stays-on-a-box-that-was-off.md) | an erased private file's bytes stayed in the demand pack |
| [erased-large-version-empties-the-trash](erased-large-version-empties-the-trash.md) | a version that could not fit took the older ones with it |
| [expect-with-a-star-fetches-nothing](expect-with-a-star-fetches-nothing.md) | every site was "whole" with 0 B |
| [expiring-token-stalls-every-callers-writes](expiring-token-stalls-every-callers-writes.md) | one token's expiry held up a bucket's writes for 9 s |
| [failed-large-upload-empties-the-trash](failed-large-upload-empties-the-trash.md) | a large upload that got 507 had deleted trash first |
| [failed-write-back-is-taken-for-synced](failed-write-back-is-taken-for-synced.md) | a disk that refused writes for 2 s left 90 versions on two copies, uncounted |
| [far-reads-wait-for-a-starved-floor](far-reads-wait-for-a-starved-floor.md) | a read waited seconds for three starved holders, beside idle kept copies |
| [fast-clock-prolongs-links-and-ends-good-ones](fast-clock-prolongs-links-and-ends-good-ones.md) | a clock that was 25 s fast was believed |
| [firefox-worker-gets-part-of-a-precompressed-object](firefox-worker-gets-part-of-a-precompressed-object.md) | the JavaScript client took a late timing for none |
| [first-riders-of-a-late-site-get-old-versions](first-riders-of-a-late-site-get-old-versions.md) | a late box took its first read for the heal |
| [floor-keeps-every-copys-hashes](floor-keeps-every-copys-hashes.md) | a box kept the chunk hashes of its whole floor in memory |
| [full-disk-loses-the-names-in-the-trash](full-disk-loses-the-names-in-the-trash.md) | what a rule erased on a full disk had no name |
| [full-places-refuse-an-old-version-that-is-on-the-box](full-places-refuse-an-old-version-that-is-on-the-box.md) | a crowd at the start of a cut cost others their old versions |
| [full-trusted-box-never-frees-what-is-erased](full-trusted-box-never-frees-what-is-erased.md) | a full box moved a publisher's erasures to its trash, and stayed full |
| [full-uplink-refuses-what-a-site-mate-has](full-uplink-refuses-what-a-site-mate-has.md) | reads that waited for a thin uplink kept every place |
| [full-voters-reserve-runs-out](full-voters-reserve-runs-out.md) | voters whose file systems stay full stop taking erasures |
| [get-gives-a-signed-link-to-a-redirects-host](get-gives-a-signed-link-to-a-redirects-host.md) | the Go client passed a signed link on in Referer |
| [given-up-put-undoes-the-same-clients-deploy](given-up-put-undoes-the-same-clients-deploy.md) | a held put lands after the same user's deploy |
| [guides-tunnel-takes-a-playlist-backwards](guides-tunnel-takes-a-playlist-backwards.md) | the live guide's tunnel published old playlists over new ones |
| [host-name-lists-another-buckets-uploads](host-name-lists-another-buckets-uploads.md) | a site's host name listed another bucket's uploads |
| [http3-uploads-in-line-stop-each-other](http3-uploads-in-line-stop-each-other.md) | one connection's uploads all stopped |
| [http3-write-beside-a-download-is-taken-for-abandoned](http3-write-beside-a-download-is-taken-for-abandoned.md) | a waiting client was taken to have left |
| [if-match-fails-at-a-freed-host-name](if-match-fails-at-a-freed-host-name.md) | the right ETag got 412 for good |
| [interrupted-deploy-keeps-erased-files-from-the-trash](interrupted-deploy-keeps-erased-files-from-the-trash.md) | what an expiry erased never reached the trash |
| [large-erasure-empties-the-trash](large-erasure-empties-the-trash.md) | the trash kept the useless tail of a large version |
| [late-box-holds-a-closed-buckets-read-twice](late-box-holds-a-closed-buckets-read-twice.md) | a read was held for 18 s |
| [late-box-holds-a-read-of-a-moved-origin](late-box-holds-a-read-of-a-moved-origin.md) | a late box held a read for 98 s |
| [late-box-serves-a-closed-bucket-after-its-hold](late-box-serves-a-closed-bucket-after-its-hold.md) | a box that knew that it was behind served what it had |
| [late-box-shows-an-observer-private-keys-in-logs](late-box-shows-an-observer-private-keys-in-logs.md) | a late box passed on another's log with a private key in it |
| [late-links-stop-every-publish](late-links-stop-every-publish.md) | with round trips of 3 s, no publish was acknowledged |
| [late-site-forgets-that-it-is-behind](late-site-forgets-that-it-is-behind.md) | a late site served old versions 40 s after a heal |
| [late-site-serves-a-closed-bucket](late-site-serves-a-closed-bucket.md) | a late site served a bucket that had been made private |
| [leaders-loss-sets-off-a-burst-of-challenges](leaders-loss-sets-off-a-burst-of-challenges.md) | boxes asked again and again for a beat that nobody could give |
| [leaders-readers-stall-every-publish](leaders-readers-stall-every-publish.md) | a leader with more reads than CPU slowed every publish, and kept the lead |
| [long-history-makes-each-read-in-a-cut-dear](long-history-makes-each-read-in-a-cut-dear.md) | in a cut, each read of a feed walked all of its versions |
| [lost-and-found-parts-overlap](lost-and-found-parts-overlap.md) | parts joined as the guide says made a longer file |
| [misses-pile-up-at-the-fetchers-lock](misses-pile-up-at-the-fetchers-lock.md) | a late link took a box from 80 MB to over 1,000 |
| [mistyped-token-command-exits-0](mistyped-token-command-exits-0.md) | `token rm ID` printed the help, and the token lived |
| [multipart-completion-joins-another-uploads-parts](multipart-completion-joins-another-uploads-parts.md) | a version had another upload's bytes |
| [new-token-is-called-foreign-by-a-private-read](new-token-is-called-foreign-by-a-private-read.md) | a good token got 401 |
| [one-hung-sync-holds-healthy-boxes-uploads-for-30-s](one-hung-sync-holds-healthy-boxes-uploads-for-30-s.md) | one box's hung disk held uploads at another |
| [one-mistyped-disk-empties-every-trash](one-mistyped-disk-empties-every-trash.md) | a box that stated too large a disk emptied every trash |
| [one-shortage-evicts-twice](one-shortage-evicts-twice.md) | demand copies made way twice for the same floor copy |
| [one-wrong-clock-stops-an-https-origin-everywhere](one-wrong-clock-stops-an-https-origin-everywhere.md) | outside certificates were tested by the box's own clock |
| [open-upload-lets-the-trash-block-repair](open-upload-lets-the-trash-block-repair.md) | erased files outranked a saved version's third copy |
| [origins-reader-is-refused-after-five-minutes](origins-reader-is-refused-after-five-minutes.md) | a large file's first reader was given up before its fetch |
| [orphans-reader-forgets-another-file](orphans-reader-forgets-another-file.md) | a floor file that was there left the box's index |
| [outage-repair-does-not-grow-with-the-network](outage-repair-does-not-grow-with-the-network.md) | 25 copysets a second, however many boxes |
| [overlapping-downloads-put-the-older-version-back](overlapping-downloads-put-the-older-version-back.md) | of two downloads to one path, the older was left |
| [power-cut-after-a-drain-loses-a-note](power-cut-after-a-drain-loses-a-note.md) | a trash file that was handed on lost its name |
| [power-cut-wipes-the-trashs-notes](power-cut-wipes-the-trashs-notes.md) | files that had just reached the trash lost their names |
| [presigned-write-is-taken-at-the-riders-name](presigned-write-is-taken-at-the-riders-name.md) | a name that any box can pose as took a write |
| [prometheus-sends-its-token-in-the-clear-behind-a-proxy](prometheus-sends-its-token-in-the-clear-behind-a-proxy.md) | boxes that were found by HTTPS were scraped by HTTP |
| [publish-goes-unreserved-to-a-box-thought-full](publish-goes-unreserved-to-a-box-thought-full.md) | a version was recorded that no trusted box could keep |
| [recover-cannot-look-past-a-bad-sector](recover-cannot-look-past-a-bad-sector.md) | only `--force` worked |
| [rejoined-disk-leaves-its-kept-copies-behind](rejoined-disk-leaves-its-kept-copies-behind.md) | "it can be switched off", with 16 last copies on it |
| [replacing-the-admin-token-in-an-upgrade-ends-both](replacing-the-admin-token-in-an-upgrade-ends-both.md) | a rotation in mid-upgrade left no admin token |
| [restart-brings-back-an-origins-old-lifetime](restart-brings-back-an-origins-old-lifetime.md) | a lifetime that an origin had shortened came back |
| [restart-lets-the-trash-take-all-spare-room](restart-lets-the-trash-take-all-spare-room.md) | after a restart the trash grew to twice its share |
| [restarting-steward-stops-repair](restarting-steward-stops-repair.md) | one trusted box that keeps restarting leaves dead boxes unreplaced |
| [restore-resumes-a-stopped-upgrade](restore-resumes-a-stopped-upgrade.md) | a restored network took up a bad release again |
| [restore-slows-with-all-that-is-missing](restore-slows-with-all-that-is-missing.md) | holders that lacked everything spent their CPU asking each other for it |
| [restored-container-serves-a-deleted-file](restored-container-serves-a-deleted-file.md) | copied volumes passed for moved ones in a new container |
| [resumed-s3-download-joins-two-versions-as-a-cut-ends](resumed-s3-download-joins-two-versions-as-a-cut-ends.md) | `wget -c` joined two versions at a heal |
| [retry-gets-404-once-its-modules-path-is-writable](retry-gets-404-once-its-modules-path-is-writable.md) | the retry of a saved order got 404 |
| [retry-is-overtaken-by-its-first-try](retry-is-overtaken-by-its-first-try.md) | a put that was sent again after its leader was killed got 503 |
| [retry-is-refused-once-a-rollback-takes-its-rule](retry-is-refused-once-a-rollback-takes-its-rule.md) | the retry of a saved order got 405 |
| [revoke-drops-kept-copies-that-a-restore-gave-up](revoke-drops-kept-copies-that-a-restore-gave-up.md) | `revoke` took 18 of 50 versions, with no `--force` |
| [revoke-misses-files-adopted-while-it-checks](revoke-misses-files-adopted-while-it-checks.md) | a file was in neither of two counts |
| [revoke-takes-a-silent-boxs-trash](revoke-takes-a-silent-boxs-trash.md) | two silent boxes were revoked with the only trash of 9 files |
| [revoked-token-aborts-an-upload-at-a-heal](revoked-token-aborts-an-upload-at-a-heal.md) | a revoked token ended another's upload |
| [revoked-token-sets-the-next-deploys-headers](revoked-token-sets-the-next-deploys-headers.md) | a deploy published a revoked token's headers |
| [rm-leaves-an-origins-files-that-are-read-with-a-query](rm-leaves-an-origins-files-that-are-read-with-a-query.md) | `photo.jpg?v=3` outlived its takedown |
| [rm-prefix-at-a-host-name-deletes-other-names](rm-prefix-at-a-host-name-deletes-other-names.md) | `docs/docs/old/a` went in place of `docs/old/a` |
| [rm-prefix-behind-nginx-deletes-the-whole-bucket](rm-prefix-behind-nginx-deletes-the-whole-bucket.md) | `rm --prefix site/.` deleted every name |
| [rm-prefix-is-refused-until-a-recovery-is-confirmed](rm-prefix-is-refused-until-a-recovery-is-confirmed.md) | a takedown could not be repeated when the guide says to |
| [rm-prefix-misses-names-just-published](rm-prefix-misses-names-just-published.md) | `rm --prefix` left names, and exited 0 |
| [rollback-says-removed-of-a-file-that-it-leaves-served](rollback-says-removed-of-a-file-that-it-leaves-served.md) | a name that a rollback called removed was served for a day |
| [s3-download-joins-two-versions-as-a-cut-begins](s3-download-joins-two-versions-as-a-cut-begins.md) | a download had ranges of two versions |
| [s3-range-is-refused-after-a-large-self-copy](s3-range-is-refused-after-a-large-self-copy.md) | a copy's equal bytes passed for others |
| [s3-refuses-the-old-version-of-a-large-file-in-a-cut](s3-refuses-the-old-version-of-a-large-file-in-a-cut.md) | `HEAD` got 503 with the old version on the box |
| [s3-self-copy-runs-an-origins-module](s3-self-copy-runs-an-origins-module.md) | changing a header made a visitor's module a service |
| [s3-sync-fails-after-anothers-burst](s3-sync-fails-after-anothers-burst.md) | an `aws s3 sync` on a thin link fails just after an overload |
| [saved-write-is-called-refused-behind-nginx](saved-write-is-called-refused-behind-nginx.md) | a write that took effect was reported as refused |
| [service-goes-by-its-boxs-wrong-clock](service-goes-by-its-boxs-wrong-clock.md) | an order went to a folder that was closed an hour ago |
| [service-times-out-in-a-cut-instead-of-serving-the-old](service-times-out-in-a-cut-instead-of-serving-the-old.md) | a call got 504 in a cut, though the box had each of its files |
| [site-hears-no-news-behind-its-first-three-boxes](site-hears-no-news-behind-its-first-three-boxes.md) | boxes with an uplink heard nothing behind three that had none |
| [slow-riders-slow-every-other-download](slow-riders-slow-every-other-download.md) | 300 slow riders made another's download twenty times slower |
| [slow-riders-take-all-of-a-boxs-memory](slow-riders-take-all-of-a-boxs-memory.md) | 5,000 slow riders filled a box of 1 GiB |
| [slow-voter-honours-expired-tokens](slow-voter-honours-expired-tokens.md) | with one voter dead, one slow clock set the date |
| [stalled-disk-crashes-a-busy-box](stalled-disk-crashes-a-busy-box.md) | a box died when its disk stalled for a few seconds |
| [starved-box-calls-a-sound-disk-sick](starved-box-calls-a-sound-disk-sick.md) | boxes that were short of CPU blamed their disks |
| [starved-holders-give-an-old-version](starved-holders-give-an-old-version.md) | with no cut, a box served an old version because its holders were short of CPU |
| [starved-site-tips-over](starved-site-tips-over.md) | a site with 45% of its CPU served a fifth of its reads |
| [status-calls-an-expired-certificate-well](status-calls-an-expired-certificate-well.md) | "Nothing is wrong", while every handshake failed |
| [stopped-voting-is-no-error](stopped-voting-is-no-error.md) | a voter whose seat had been given away logged an error |
| [surviving-boxes-never-follow-a-restore](surviving-boxes-never-follow-a-restore.md) | boxes that outlived a restore stayed in the old epoch |
| [tests-share-the-users-notes](tests-share-the-users-notes.md) | one package's tests failed for what another's had left in the home folder |
| [thin-link-never-catches-up-from-a-box-that-was-late](thin-link-never-catches-up-from-a-box-that-was-late.md) | a pull was given up while its bytes were arriving |
| [token-from-before-the-upgrade-outlives-its-maker](token-from-before-the-upgrade-outlives-its-maker.md) | tokens that 0.4.0 made named no maker |
| [token-outlives-its-revoked-maker](token-outlives-its-revoked-maker.md) | a leaked token's own tokens lived on |
| [trash-fills-its-ext4-folder](trash-fills-its-ext4-folder.md) | a large trash would fill its one folder |
| [trash-mixes-two-large-versions](trash-mixes-two-large-versions.md) | nothing said which parts made which version |
| [trash-takes-every-inode-and-stops-publishing](trash-takes-every-inode-and-stops-publishing.md) | a feed under a rule stopped all publishing, with no fault |
| [trash-that-is-deleted-by-hand-comes-back](trash-that-is-deleted-by-hand-comes-back.md) | files that an operator deleted were called corrupt, and copied back |
| [two-stewards-record-one-silence](two-stewards-record-one-silence.md) | a test forbade a harmless entry that deputies can make |
| [undo-has-a-rule-erase-a-kept-version](undo-has-a-rule-erase-a-kept-version.md) | a rule erased a version that it should have kept |
| [undone-deletion-freezes-an-origins-file](undone-deletion-freezes-an-origins-file.md) | an undo served an origin's file for good |
| [upgrade-finish-succeeds-at-an-old-box](upgrade-finish-succeeds-at-an-old-box.md) | an old box had nothing to finish, and said that it had |
| [upgrade-tries-a-trusted-box-first](upgrade-tries-a-trusted-box-first.md) | the first wave was a voter |
| [upgrade-wait-passes-over-a-draining-box](upgrade-wait-passes-over-a-draining-box.md) | "done: 3 of 3", of four boxes |
| [voters-with-no-inodes-cannot-erase](voters-with-no-inodes-cannot-erase.md) | with bytes to spare and no inode, every voter stopped |
| [well-boxes-wait-for-starved-site-mates](well-boxes-wait-for-starved-site-mates.md) | with a third of a site starved, nobody stood aside |
| [withdrawn-fetch-url-goes-to-a-public-backup](withdrawn-fetch-url-goes-to-a-public-backup.md) | a public backup had a URL's key |
| [wrong-clock-locks-out-the-aws-sdk](wrong-clock-locks-out-the-aws-sdk.md) | a box talked Amazon's SDK into a time that it then refused |

## Ended with format 6

| bug | what went wrong |
| --- | --- |
| [dead-boxes-in-most-sites-pass-for-a-cut](dead-boxes-in-most-sites-pass-for-a-cut.md) | a last copy waited over a minute for its repair, though every site was in reach |
| [http3-reads-are-aged-by-two-clocks](http3-reads-are-aged-by-two-clocks.md) | a box whose process was an hour ahead of its kernel shed large HTTP/3 reads |
| [one-spoilt-rehearsal-costs-30-s](one-spoilt-rehearsal-costs-30-s.md) | a leader with slow commits stayed for over a minute |
| [slow-box-is-missed-behind-an-uneven-uplink](slow-box-is-missed-behind-an-uneven-uplink.md) | with jitter or loss on its site's uplink, a box with a tenth of its CPU kept its roles |
| [service-is-refused-after-50000-removals](service-is-refused-after-50000-removals.md) | a folder with very many removals couldn't be looked at |
| [go-get-is-starved-by-its-own-watch](go-get-is-starved-by-its-own-watch.md) | a slow `Get` of a busy name failed while its `Client` watched that name |
| [interrupted-deploy-holds-room-unseen](interrupted-deploy-holds-room-unseen.md) | the files of a deploy that was cut short can't be freed for a day |
| [second-cut-of-a-home-gets-one-second](second-cut-of-a-home-gets-one-second.md) | a holder behind NAT whose home is cut off twice is given up too soon |
| [site-mates-prefetches-fill-the-link](site-mates-prefetches-fill-the-link.md) | what several boxes want soon leaves no room for starts |
| [small-objects-are-fetched-unread](small-objects-are-fetched-unread.md) | a site fetched ahead nearly every small object, though nobody there read it |
| [abandoned-s3-copy-takes-a-later-source](abandoned-s3-copy-takes-a-later-source.md) | a copy that its client had left published a later, private version |
| [abandoned-write-follows-a-lingering-one](abandoned-write-follows-a-lingering-one.md) | an abandoned put passed a confirmed one, behind an earlier put whose client left later |
| [dash-manifest-falls-ever-further-behind](dash-manifest-falls-ever-further-behind.md) | a live manifest lost a second in every two |
| [deploy-publishes-what-an-included-ignore-list-covers](deploy-publishes-what-an-unknown-guard-covers.md) | `deploy` misread an ignore list, and published what it covered |
| [deploy-that-renames-a-service-runs-a-retry-again](deploy-that-renames-a-service-runs-a-retry-again.md) | a retry was run again once a deploy had led its path to another module |
| [encoder-gives-its-token-to-anyone](encoder-gives-its-token-to-anyone.md) | the guide's ffmpeg command checked no certificate |
| [expiry-holds-nothing-of-a-retired-origin](expiry-holds-nothing-of-a-retired-origin.md) | an expiry deleted every copy of files that had outlasted their origin |
| [fast-links-overload-waits-at-the-gate](fast-links-overload-waits-at-the-gate.md) | publishes waited for longer and longer, and were not refused |
| [held-files-refuse-a-publish-that-fits](held-files-refuse-a-publish-that-fits.md) | an upload that needs the room of the trash gets 507, and the way out needed a restart |
| [hls-lags-on-busy-cores](hls-lags-on-busy-cores.md) | the test of hls.js had a speed for its verdict |
| [ipv6-rider-gets-no-boxes](ipv6-rider-gets-no-boxes.md) | a rider was offered no box, or one that it could not reach |
| [k10-stolen-box-says-it-has-synced](k10-stolen-box-says-it-has-synced.md) | an ordinary box was believed when it said that it had synced an entry |
| [late-box-is-not-told](late-box-is-not-told.md) | a late box that got no excerpt served what was erased, or after a restart what was closed |
| [unnamed-copy-is-missed-in-a-large-network](unnamed-copy-is-missed-in-a-large-network.md) | with no leader and no named holder, a reader found only the first choices of stand-in |
| [hung-sync-refuses-unchanged-names](hung-sync-refuses-unchanged-names.md) | once a sync had taken 20 s, every read was refused |
| [deploy-fails-while-a-venue-catches-up](deploy-fails-while-a-venue-catches-up.md) | a deploy failed if one of its holders was far behind |
| [late-box-deletes-another-buckets-file](late-box-deletes-another-buckets-file.md) | a write went to the bucket that a late box took its host name for |
| [late-box-serves-a-closed-file-by-its-number](late-box-serves-a-closed-file-by-its-number.md) | a read by number, or of a new site's home page, skipped a late box's wait |
| [lost-and-found-misorders-a-deploy-that-a-backup-split](lost-and-found-misorders-a-deploy-that-a-backup-split.md) | `lost+found` claimed an order that it could not know |
| [old-build-acknowledges-what-the-others-refuse](old-build-acknowledges-what-the-others-refuse.md) | in mid-upgrade, a box on 0.2.0 goes by a catalogue of its own |
| [one-large-release-deletes-every-held-file](one-large-release-deletes-every-held-file.md) | a rule erased one large file, and the whole trash went |
| [open-upload-deletes-what-a-rule-releases-meanwhile](open-upload-deletes-what-a-rule-releases-meanwhile.md) | what a rule erased during a passing shortage took the place of older trash |
| [origin-304-is-not-compared-with-the-copy](origin-304-is-not-compared-with-the-copy.md) | a 304 renewed withdrawn bytes, or an old type |
| [origin-age-is-dropped-at-the-s3-port](origin-age-is-dropped-at-the-s3-port.md) | what had 10 s left was given 600 |
| [origin-apt-mirror-mixes-two-indexes](origin-apt-mirror-mixes-two-indexes.md) | an answer with no lifetime was kept for an hour |
| [origin-countdown-breaks-a-resumed-download](origin-countdown-breaks-a-resumed-download.md) | an unchanged file got a new ETag at each check |
| [origin-on-port-80-sends-readers-to-itself](origin-on-port-80-sends-readers-to-itself.md) | a redirect sent readers to the origin's own address |
| [origin-uncached-redirect-is-502](origin-uncached-redirect-is-502.md) | a `no-store` or `private` redirect became 502 |
| [origin-vary-star-is-missed-in-a-list](origin-vary-star-is-missed-in-a-list.md) | an answer that could not be reused was |
| [pasted-character-bars-a-rollback](pasted-character-bars-a-rollback.md) | a release that 0.3.0 took could not be rolled back to |
| [playlist-with-variables-passes-its-segment](playlist-with-variables-passes-its-segment.md) | a playlist named a segment that was still arriving |
| [purge-of-a-url-path-purges-nothing](purge-of-a-url-path-purges-nothing.md) | a purge spelt as a URL succeeded and did nothing |
| [publish-flood-never-ends](publish-flood-never-ends.md) | a flood of 15 s stopped a box's publishing for good |
| [restore-in-doubt-leaves-a-lost-name-unmarked](restore-in-doubt-leaves-a-lost-name-unmarked.md) | after a recovery in doubt, popular files, 404s, fallbacks and listings were not marked stale |
| [power-cut-on-a-slow-disk-takes-back-a-served-version](power-cut-on-a-slow-disk-takes-back-a-served-version.md) | a box whose disk is slow to sync can go back a version |
| [repair-calls-a-good-disk-sick](repair-calls-a-good-disk-sick.md) | sound copies were called corrupt, and their disk sick |
| [revocations-take-the-last-trash](revocations-take-the-last-trash.md) | two quick revocations could take both copies of a trash file |
| [rollback-in-mid-upgrade-refuses-publishes](rollback-in-mid-upgrade-refuses-publishes.md) | a message for `lost+found`'s order could turn a publish into a 503 |
| [rollback-with-a-holder-away-misorders-lost-and-found](rollback-with-a-holder-away-misorders-lost-and-found.md) | a rollback came before the release that it undid |
| [s3-copy-takes-a-plus-for-another-key](s3-copy-takes-a-plus-for-another-key.md) | a copy got another key's bytes |
| [s3-range-is-refused-after-an-identical-upload](s3-range-is-refused-after-an-identical-upload.md) | a range got 412 for bytes that never changed |
| [s3-undo-adopts-an-origins-file](s3-undo-adopts-an-origins-file.md) | an undo served for good what the origin had changed or withdrawn |
| [s3-undo-leaves-no-object](s3-undo-leaves-no-object.md) | `mc undo` said "reverted", and the name was 404 |
| [s3-unfinished-uploads-are-not-listed-by-folder](s3-unfinished-uploads-are-not-listed-by-folder.md) | `mc ls --incomplete` got 501 |
| [site-location-is-not-escaped](site-location-is-not-escaped.md) | a `Location` had raw bytes |
| [site-pasted-path-matches-nothing](site-pasted-path-matches-nothing.md) | a pasted rule was deployed, and matched nothing |
| [stolen-box-has-a-released-version-adopted](stolen-box-has-a-released-version-adopted.md) | in an upgraded network, a stolen box can put a released version in `lost+found` |
| [trash-goes-for-bytes-that-never-come](trash-goes-for-bytes-that-never-come.md) | trash made way for a copy or a drain's file before its first byte |
| [upgraded-box-drops-its-publish-when-a-seat-changes](upgraded-box-drops-its-publish-when-a-seat-changes.md) | in mid-upgrade, an upgraded box's publish became 404 |
| [stolen-parent-keeps-a-frozen-guest-fresh](stolen-parent-keeps-a-frozen-guest-fresh.md) | a stolen box could play back the time that a virtual machine had lost |
| [lent-fallback-refuses-a-reload](lent-fallback-refuses-a-reload.md) | in a cut, a box served a lent fallback at a route, and then refused the reload |
| [shared-clean-url-is-refused-at-a-late-box](shared-clean-url-is-refused-at-a-late-box.md) | a box that was far behind refused `/help` if two pages shared it |
| [late-box-serves-another-bucket-at-a-new-host](late-box-serves-another-bucket-at-a-new-host.md) | a box that was far behind took a new site's folder for a bucket |

## Ended with format 5

| bug | what went wrong |
| --- | --- |
| [404-goes-back-when-its-origin-goes](404-goes-back-when-its-origin-goes.md) | a 404's version fell when its bucket's origin was taken away |
| [507-though-three-boxes-have-room](507-though-three-boxes-have-room.md) | a large, nearly full network refused what would fit |
| [507-turns-up-in-lost-and-found](507-turns-up-in-lost-and-found.md) | an upload that was refused for room was adopted |
| [abandoned-drain-undoes-its-cancel](abandoned-drain-undoes-its-cancel.md) | a drain began after its cancellation |
| [abandoned-purge-lifts-a-later-takedown](abandoned-purge-lifts-a-later-takedown.md) | an abandoned purge ended a later takedown |
| [abandoned-put-brings-back-an-expired-name](abandoned-put-brings-back-an-expired-name.md) | an abandoned put brought a forgotten name back |
| [abandoned-service-call-undoes-a-later-one](abandoned-service-call-undoes-a-later-one.md) | a call that was given up undid a confirmed write |
| [abandoned-write-undoes-a-later-deploy](abandoned-write-undoes-a-later-deploy.md) | an abandoned write changed a later release's file |
| [aborted-upload-still-deletes-held-files](aborted-upload-still-deletes-held-files.md) | an upload that filled a box deleted held files, and was then aborted |
| [adopted-file-is-not-hashed](adopted-file-is-not-hashed.md) | a rotten file held up the floor of a version in `lost+found` |
| [backup-copies-a-new-private-bucket-to-a-public-store](backup-copies-a-new-private-bucket-to-a-public-store.md) | a bucket that became private during a backup went to a public store |
| [backup-of-a-busy-network-ends-partial](backup-of-a-busy-network-ends-partial.md) | a backup of a busy, healthy network ended partial |
| [backup-puts-lost-and-found-in-a-public-bucket](backup-puts-lost-and-found-in-a-public-bucket.md) | a backup copied `lost+found` to a public store |
| [backup-takes-an-s3-error-for-private](backup-takes-an-s3-error-for-private.md) | a backup took an error from S3 for proof that the bucket was private |
| [backup-to-s3-dies-in-a-blip](backup-to-s3-dies-in-a-blip.md) | half a second of 503s ended a backup to S3 |
| [bad-sector-in-a-ledger-folder-stops-every-start](bad-sector-in-a-ledger-folder-stops-every-start.md) | a damaged folder could not be set aside |
| [bad-sector-in-a-spent-log-discards-the-ledger](bad-sector-in-a-spent-log-discards-the-ledger.md) | a bad sector in an unneeded file made a voter a lost disk |
| [bad-sector-in-the-floors-folder-stops-every-start](bad-sector-in-the-floors-folder-stops-every-start.md) | a folder that could not be listed was fatal |
| [bad-sector-in-the-released-folder-frees-nothing](bad-sector-in-the-released-folder-frees-nothing.md) | a damaged `released/`, `kept/` or `intents/` was never replaced |
| [bad-sector-on-a-full-disk-is-never-mended](bad-sector-on-a-full-disk-is-never-mended.md) | an unreadable copy never made way |
| [bad-sectors-in-different-places-lose-a-version](bad-sectors-in-different-places-lose-a-version.md) | only rotten copies were joined |
| [bare-percent-gets-no-problem](bare-percent-gets-no-problem.md) | a path with a bare `%` got a reset stream, or a 400 in plain text |
| [bare-stale-while-revalidate-gets-no-stale-copy](bare-stale-while-revalidate-gets-no-stale-copy.md) | a directive with no time allowed nothing |
| [brief-full-disk-stops-writes-for-good](brief-full-disk-stops-writes-for-good.md) | a voter never voted again after a full disk |
| [broken-connection-skips-the-trusted-copy](broken-connection-skips-the-trusted-copy.md) | a failed call was taken for a full keeper |
| [broken-get-never-takes-the-version-in-reach](broken-get-never-takes-the-version-in-reach.md) | a read failed though a box had a version for it |
| [catalogues-differ-after-a-change-of-disks](catalogues-differ-after-a-change-of-disks.md) | a box that caught up refused publishes that the others had accepted |
| [caught-box-is-asked-again](caught-box-is-asked-again.md) | a box that had lied about its copies was given more |
| [certificate-silently-drops-its-intermediate](certificate-silently-drops-its-intermediate.md) | a chain lost its intermediate, and the command succeeded |
| [certificate-takes-a-key-that-no-handshake-can-use](certificate-takes-a-key-that-no-handshake-can-use.md) | a certificate was taken that no rider could use |
| [clean-urls-own-rule-brings-back-the-year](clean-urls-own-rule-brings-back-the-year.md) | a rule for a clean URL undid its file's `no-store` |
| [clients-are-locked-out-when-a-service-takes-a-files-path](clients-are-locked-out-when-a-service-takes-a-files-path.md) | a file's readers could not read the service that took its path |
| [clients-go-back-from-an-origins-takedown](clients-go-back-from-an-origins-takedown.md) | the clients returned a file after its takedown |
| [cold-start-collapses](cold-start-collapses.md) | boxes that started together on too few cores never settled |
| [cookies-lock-a-browser-out-with-502-behind-nginx](cookies-lock-a-browser-out-with-502-behind-nginx.md) | an answer's cookies and a site's headers were too long for the proxy |
| [cut-from-the-leader-alone-lets-an-abandoned-write-through](cut-from-the-leader-alone-lets-an-abandoned-write-through.md) | a write that was given up after 6 s undid a later one |
| [cut-lets-a-large-abandoned-put-through](cut-lets-a-large-abandoned-put-through.md) | a large put that was abandoned in a cut undid a later one |
| [cut-off-box-calls-a-new-token-foreign](cut-off-box-calls-a-new-token-foreign.md) | a cut-off box called a good token foreign |
| [cut-off-keepers-delete-what-a-rule-released](cut-off-keepers-delete-what-a-rule-released.md) | a keeper that caught up by snapshot held nothing |
| [damaged-copy-goes-on-an-ordinary-boxs-showing](damaged-copy-goes-on-an-ordinary-boxs-showing.md) | a full disk deleted its damaged copy before the replacement had come |
| [damaged-copy-goes-on-an-ordinary-boxs-word](damaged-copy-goes-on-an-ordinary-boxs-word.md) | a thief could have the last good chunks of a version deleted |
| [dead-box-keeps-a-venues-old-address](dead-box-keeps-a-venues-old-address.md) | a dead box kept its venue's old public address |
| [death-in-a-drain-stops-publishes](death-in-a-drain-stops-publishes.md) | three running boxes refused publishes, because one was being drained |
| [deep-buffer-gives-old-versions](deep-buffer-gives-old-versions.md) | a burst behind a router that buffers for 5 s or more got older versions, with no fault |
| [deep-order-mends-late](deep-order-mends-late.md) | a box deep in a tree of orders waited over 10 s for a silent parent |
| [deflated-file-is-said-to-be-empty](deflated-file-is-said-to-be-empty.md) | 65,521 deflated zeros had `Tidewater-Decoded-Length: 0` |
| [deploy-joins-two-builds-that-have-one-date](deploy-joins-two-builds-that-have-one-date.md) | a release had files of two builds |
| [deploy-keeps-a-services-files-from-expiring](deploy-keeps-a-services-files-from-expiring.md) | a deploy put off the expiry of a service's files |
| [deploy-misreads-guards-as-harmless](deploy-misreads-guards-as-harmless.md) | `deploy` read nine guards, and passed them |
| [deploy-publishes-a-denied-folder](deploy-publishes-a-denied-folder.md) | `deploy` published a folder that `.htaccess` denied |
| [deploy-publishes-a-page-that-a-rule-hides](deploy-publishes-a-page-that-a-rule-hides.md) | a page that a rule seemed to hide was public |
| [deploy-publishes-an-asp-page-that-begins-with-html](deploy-publishes-an-asp-page-that-begins-with-html.md) | `deploy` published an ASP page's source |
| [deploy-publishes-other-servers-guards](deploy-publishes-other-servers-guards.md) | `deploy` published folders that nginx, Caddy or Cloud Foundry would guard |
| [deploy-publishes-surges-passwords-and-vercels-guarded-pages](deploy-publishes-surges-passwords-and-vercels-guarded-pages.md) | `deploy` missed four more guards |
| [deploy-publishes-what-an-ignore-list-covers](deploy-publishes-what-an-ignore-list-covers.md) | `deploy` misread three patterns of an ignore list |
| [deploy-refuses-an-iis-error-page](deploy-refuses-an-iis-error-page.md) | `deploy` refused a harmless `web.config` |
| [deploy-refuses-static-sites-that-guard-nothing](deploy-refuses-static-sites-that-guard-nothing.md) | `deploy` refused four harmless folders |
| [download-opens-a-file-with-an-acl-to-its-group](download-opens-a-file-with-an-acl-to-its-group.md) | `get` opened a file to its whole group |
| [drain-counts-a-file-it-knows-is-rotten](drain-counts-a-file-it-knows-is-rotten.md) | a drain left with the only good copy of a held file |
| [drain-counts-on-a-dead-box-and-stops-publishing](drain-counts-on-a-dead-box-and-stops-publishing.md) | dead boxes counted as room |
| [drain-drops-what-a-rule-released](drain-drops-what-a-rule-released.md) | a drain left `released/` behind |
| [drain-leaves-its-kept-copies-behind](drain-leaves-its-kept-copies-behind.md) | a drain beside a silent keeper handed on nothing |
| [drain-returns-before-its-kept-copies-are-handed-on](drain-returns-before-its-kept-copies-are-handed-on.md) | a drain gave up after 20 s, and reported success |
| [drain-skips-a-publishs-trusted-copy](drain-skips-a-publishs-trusted-copy.md) | a name was taken for a copy |
| [drained-box-counts-itself-as-the-trusted-copy](drained-box-counts-itself-as-the-trusted-copy.md) | an upload outlasted its box's drain |
| [dropped-index-comes-back](dropped-index-comes-back.md) | a folder's dropped index was served to a client that had seen it yield |
| [dropped-name-is-deleted-though-it-is-writable](dropped-name-is-deleted-though-it-is-writable.md) | a service's state was deleted a day after a deploy |
| [earlier-try-writes-after-its-retrys-409](earlier-try-writes-after-its-retrys-409.md) | a try that lay at a paused box wrote after its retry had got 409 |
| [emptied-box-gives-a-revoked-box-the-catalogue](emptied-box-gives-a-revoked-box-the-catalogue.md) | a revoked box learnt private names from a site-mate with an empty disk |
| [error-page-loses-its-own-headers](error-page-loses-its-own-headers.md) | an error page came without its headers |
| [error-page-takes-the-downloads-encoding](error-page-takes-the-downloads-encoding.md) | a plain error page is labelled by a rule for `/*` |
| [evicted-query-takes-its-readers-back](evicted-query-takes-its-readers-back.md) | once an origin was gone, a query's readers went back to the key's version |
| [expired-query-is-404-for-a-listed-file-once-its-origin-goes](expired-query-is-404-for-a-listed-file-once-its-origin-goes.md) | a listed file was 404 with a query |
| [expiry-deletes-the-last-copy-for-dead-holders](expiry-deletes-the-last-copy-for-dead-holders.md) | a holder left it to dead boxes to hold what had expired |
| [expiry-deletes-unreadable-files-unheld](expiry-deletes-unreadable-files-unheld.md) | a rule deleted files that were only unreadable |
| [expiry-stops-a-pipelined-stream](expiry-stops-a-pipelined-stream.md) | a stream's new segments were refused once its first had expired |
| [expiry-stops-a-restarted-pipelined-stream](expiry-stops-a-restarted-pipelined-stream.md) | a restarted encoder's segments were refused once their names had expired |
| [failed-stat-at-start-discards-the-floor](failed-stat-at-start-discards-the-floor.md) | one EIO set the floor aside |
| [failed-sync-at-start-deletes-the-ledger](failed-sync-at-start-deletes-the-ledger.md) | two starts with a failing fsync deleted an intact ledger |
| [fallback-replaces-its-routes-frame-guard](fallback-replaces-its-routes-frame-guard.md) | a route gets its fallback's policy in place of that of `/*` |
| [fallback-strips-its-routes-no-store-and-frame-guard](fallback-strips-its-routes-no-store-and-frame-guard.md) | a route lost its guards to its fallback |
| [fallback-takes-a-querys-reader-back-once-its-origin-goes](fallback-takes-a-querys-reader-back-once-its-origin-goes.md) | a query's reader gets the older fallback once its origin has gone |
| [far-publisher-refuses-a-burst-that-fits](far-publisher-refuses-a-burst-that-fits.md) | a far publisher refused what its link had room for |
| [firefox-gets-part-of-a-compressed-object](firefox-gets-part-of-a-compressed-object.md) | the JavaScript client handed over a part |
| [firefox-gets-part-of-an-object-by-an-unusual-url](firefox-gets-part-of-an-object-by-an-unusual-url.md) | the JavaScript client missed a cut if its box's URL had a capital |
| [firefox-takes-a-cut-small-object-for-an-empty-one](firefox-takes-a-cut-small-object-for-an-empty-one.md) | the JavaScript client gave no bytes of a small precompressed object |
| [first-box-goes-back-to-its-dead-address](first-box-goes-back-to-its-dead-address.md) | after a restart, the first box went back to the address that `init` was given |
| [first-given-up-version-is-found-late-and-unnamed](first-given-up-version-is-found-late-and-unnamed.md) | a version reached `lost+found` twice, first with no name |
| [flapping-box-is-replaced-late](flapping-box-is-replaced-late.md) | a box that had come and gone was replaced after up to eight minutes, and not 30 s |
| [forced-rewrite-denies-a-file-just-published](forced-rewrite-denies-a-file-just-published.md) | a `200!` rule denied an acknowledged file |
| [forced-rewrite-hides-a-deletion-from-the-clients](forced-rewrite-hides-a-deletion-from-the-clients.md) | the clients never got the 404 of a `200!` rule |
| [forced-rewrite-takes-a-reader-back-to-404](forced-rewrite-takes-a-reader-back-to-404.md) | a `200!` rule took a client back to 404 |
| [forged-name-test-gets-503](forged-name-test-gets-503.md) | the test of a forged ledger failed on crowded cores |
| [free-room-is-counted-in-the-wrong-unit](free-room-is-counted-in-the-wrong-unit.md) | some file systems seemed to have far more room than they had |
| [full-box-holds-what-a-publisher-released](full-box-holds-what-a-publisher-released.md) | a release by hand stayed on a full trusted box for 30 days |
| [full-box-never-hears-of-releases](full-box-never-hears-of-releases.md) | a full box kept released files for ever |
| [full-case-folding-reaches-a-private-origin-path](full-case-folding-reaches-a-private-origin-path.md) | `seßions/` passed for public beside `sessions/` |
| [full-holder-fails-a-rollback-that-stands](full-holder-fails-a-rollback-that-stands.md) | a rollback that had taken effect said to try again |
| [full-keeper-hides-unkept-versions](full-keeper-hides-unkept-versions.md) | a keeper that heard nothing stayed in charge |
| [full-port-leaves-newcomers-waiting](full-port-leaves-newcomers-waiting.md) | a port whose riders took all its CPU neither served nor refused a newcomer |
| [full-uplink-refuses-racing-puts](full-uplink-refuses-racing-puts.md) | racing puts got 503 on a full uplink |
| [full-voters-cannot-release](full-voters-cannot-release.md) | full voters could not free their own disks |
| [future-date-refuses-a-new-site-mate](future-date-refuses-a-new-site-mate.md) | a box that kept a date in the future refuses a box that joined while it was off |
| [get-and-rm-stay-at-a-cut-off-box](get-and-rm-stay-at-a-cut-off-box.md) | commands stayed at a box that was out of touch |
| [given-up-deploy-is-not-in-lost-and-found](given-up-deploy-is-not-in-lost-and-found.md) | files of a release that a restore gave up were not in `lost+found` |
| [given-up-kept-copies-miss-lost-and-found](given-up-kept-copies-miss-lost-and-found.md) | a kept copy had no history |
| [go-client-joins-two-answers-of-a-service](go-client-joins-two-answers-of-a-service.md) | `get` joined halves of two answers |
| [goaway-is-lost-behind-another-send](goaway-is-lost-behind-another-send.md) | a connection ended without saying why |
| [going-back-from-an-upgrade-loses-versions](going-back-from-an-upgrade-loses-versions.md) | calling an upgrade off lost versions |
| [gone-origins-queries-hold-the-quota](gone-origins-queries-hold-the-quota.md) | answers to queries that nobody could read took a bucket's quota |
| [gone-origins-query-hides-a-deployed-page](gone-origins-query-hides-a-deployed-page.md) | a gone origin's answers to queries outlived pages, removals and their bucket |
| [gzipped-playlist-is-not-held](gzipped-playlist-is-not-held.md) | a playlist that came gzipped held no read |
| [halved-cpu-serves-old-versions](halved-cpu-serves-old-versions.md) | a site that lost half of its CPU served old versions for over a minute |
| [held-files-rot-unseen](held-files-rot-unseen.md) | what a rule released was not scrubbed, nor copied by a keeper that had missed the release |
| [hidden-alias-refuses-its-own-404s-version](hidden-alias-refuses-its-own-404s-version.md) | a hidden alias gave 503 to a client that sent its 404's version back |
| [hidden-key-breaks-the-go-clients-list-and-get](hidden-key-breaks-the-go-clients-list-and-get.md) | a folder's marker broke `List` or `Get` at a host name |
| [hinted-part-is-404-at-a-host-name](hinted-part-is-404-at-a-host-name.md) | a hinted part was not held at a host name |
| [home-lists-its-own-address-as-a-venues](home-lists-its-own-address-as-a-venues.md) | a stolen home could have its own address listed as a venue's |
| [http2-upload-burst-breaks-off-riders](http2-upload-burst-breaks-off-riders.md) | a burst of HTTP/2 uploads evicted riders |
| [hung-catalogue-read-hangs-all-riders](hung-catalogue-read-hangs-all-riders.md) | a hung read of the catalogue hung every rider |
| [hung-disk-hangs-a-publish](hung-disk-hangs-a-publish.md) | the kept copy was written inside the read of the body |
| [java-client-is-locked-out-by-its-cookies](java-client-is-locked-out-by-its-cookies.md) | Java's stock jar got 431 for good after 574 names |
| [java-client-with-cookies-goes-backwards](java-client-with-cookies-goes-backwards.md) | a box could not read the cookies of Java's stock jar |
| [java-player-is-refused-a-signed-playlists-segments](java-player-is-refused-a-signed-playlists-segments.md) | Java's stock jar got 403 with a good link |
| [k01-last-copies-wait-when-most-sites-are-gone](k01-last-copies-wait-when-most-sites-are-gone.md) | last copies were paced like a cut's third ones |
| [k02-publish-is-confirmed-with-no-trusted-copy](k02-publish-is-confirmed-with-no-trusted-copy.md) | full keepers acknowledged anyway |
| [k03-recovery-drops-what-the-old-leader-confirms](k03-recovery-drops-what-the-old-leader-confirms.md) | what the old leader acknowledged between a recovery and its box's start was lost |
| [k04-two-voters-confirm-writes](k04-two-voters-confirm-writes.md) | two voters went on acknowledging publishes |
| [k05-lone-voter-loses-writes-with-its-disk](k05-lone-voter-loses-writes-with-its-disk.md) | the only voter that 0.1.0 had left lost acknowledged writes with its disk |
| [k07-no-repair-during-an-upgrade](k07-no-repair-during-an-upgrade.md) | nobody stood in for a dead holder |
| [k08-many-dead-boxes-delay-repair](k08-many-dead-boxes-delay-repair.md) | a large outage waited three minutes |
| [k09-rival-publishers-use-up-the-room-for-repair](k09-rival-publishers-use-up-the-room-for-repair.md) | only publishers tested the reserve |
| [k11-refill-delays-the-mending-of-a-corrupt-copy](k11-refill-delays-the-mending-of-a-corrupt-copy.md) | a mending shared the link with a refill |
| [k12-box-far-behind-denies-a-site](k12-box-far-behind-denies-a-site.md) | a box that was far behind gave 404 in place of a fallback |
| [k14-s3-download-joins-two-versions](k14-s3-download-joins-two-versions.md) | `aws s3 cp` saved a file that was never published |
| [k15-clock-a-second-off-shortens-the-s3-guard](k15-clock-a-second-off-shortens-the-s3-guard.md) | a fast clock ended the guard on ranges early |
| [k16-power-cut-and-old-disk-forget-a-deletion](k16-power-cut-and-old-disk-forget-a-deletion.md) | a box served what it had called deleted |
| [k18-abandoned-put-undoes-a-later-one](k18-abandoned-put-undoes-a-later-one.md) | a cut hid a client's leaving, and its put undid a later one |
| [k19-small-cookie-jar-goes-backwards](k19-small-cookie-jar-goes-backwards.md) | a jar of 50 cookies went backwards after a burst |
| [k21-browser-goes-backwards-after-a-recovery](k21-browser-goes-backwards-after-a-recovery.md) | a full jar went backwards on given-up versions |
| [k22-lost-packets-give-an-old-version](k22-lost-packets-give-an-old-version.md) | on starved, lossy links, reads got older versions than were in reach |
| [k23-stale-if-error-has-no-end](k23-stale-if-error-has-no-end.md) | `stale-if-error=2` lasted for ever |
| [k24-origin-deletes-after-it-was-taken-away](k24-origin-deletes-after-it-was-taken-away.md) | a former origin's 404 deleted names |
| [k25-recovery-brings-back-a-released-version](k25-recovery-brings-back-a-released-version.md) | a version whose release a recovery had given up was served as current |
| [k26-refused-upload-turns-up-in-lost-and-found](k26-refused-upload-turns-up-in-lost-and-found.md) | a 4xx came before its entry |
| [k27-status-calls-a-released-version-lost](k27-status-calls-a-released-version-lost.md) | what was released or out of reach was called lost |
| [k31-origin-session-page-is-shared](k31-origin-session-page-is-shared.md) | one session's page went to every reader |
| [k32-revoked-token-vouches](k32-revoked-token-vouches.md) | a revoked admin token could vouch for a disk |
| [k85-origin-statuses-and-headers](k85-origin-statuses-and-headers.md) | ordinary answers of an origin became 502 |
| [keepers-copies-with-different-bad-bytes-are-not-joined](keepers-copies-with-different-bad-bytes-are-not-joined.md) | kept copies were not salvaged |
| [large-files-stop-repair-for-ten-minutes](large-files-stop-repair-for-ten-minutes.md) | pacing was taken for a stall |
| [last-kept-copy-is-not-repaired-without-a-leader](last-kept-copy-is-not-repaired-without-a-leader.md) | a version whose only copy was a kept one stayed so |
| [late-answer-hides-a-dropped-cookie](late-answer-hides-a-dropped-cookie.md) | a jar that had dropped a note could look as if it had room |
| [leader-attests-its-own-catalogue-against-four-voters](leader-attests-its-own-catalogue-against-four-voters.md) | four voters took the odd leader's catalogue |
| [lent-page-ignores-the-release-that-dropped-it](lent-page-ignores-the-release-that-dropped-it.md) | a box that answered by loans took a client back to a dropped page |
| [link-climbs-out-of-its-prefix-at-a-windows-origin](link-climbs-out-of-its-prefix-at-a-windows-origin.md) | a link read another folder |
| [link-gets-404-for-a-wasm-with-a-query](link-gets-404-for-a-wasm-with-a-query.md) | a good link got 404 |
| [loan-brings-back-a-takedown-by-a-plus-or-semicolon](loan-brings-back-a-takedown-by-a-plus-or-semicolon.md) | a box that was behind served an alias that had been taken down |
| [loan-brings-back-a-takedowns-query-once-the-origin-is-gone](loan-brings-back-a-takedowns-query-once-the-origin-is-gone.md) | a box that was behind served a deleted key's answer to a query |
| [long-burst-gives-old-versions](long-burst-gives-old-versions.md) | a burst that needed over 20 s of a thin uplink got old versions, with no fault |
| [long-ticket-outlasts-its-refusal](long-ticket-outlasts-its-refusal.md) | a refusal was forgotten before its ticket could be judged |
| [lossy-links-outlast-a-client](lossy-links-outlast-a-client.md) | in a cut, a stolen box on a slow connection can hold another site's reads for 30 s |
| [lost-and-found-puts-a-deploy-before-the-put-that-it-replaced](lost-and-found-puts-a-deploy-before-the-put-that-it-replaced.md) | a staged file was ordered by its upload, and not by its release |
| [lost-and-found-puts-a-names-versions-out-of-order](lost-and-found-puts-a-names-versions-out-of-order.md) | a name's later version came before its earlier one in `lost+found` |
| [lost-freeing-refuses-a-name-that-is-no-sites](lost-freeing-refuses-a-name-that-is-no-sites.md) | after a recovery, a client may be refused at a host name that is no site's in either history |
| [lost-variant-fails-every-later-backup](lost-variant-fails-every-later-backup.md) | one lost compressed variant failed every later backup and restore |
| [lost-variants-stop-every-drain](lost-variants-stop-every-drain.md) | a lost variant counted as a lost version |
| [mended-disk-refuses-all-reads-in-a-cut](mended-disk-refuses-all-reads-in-a-cut.md) | a box refused reads though its disk had recovered |
| [metered-site-carries-other-venues-reads](metered-site-carries-other-venues-reads.md) | a metered site with a trusted box carried other venues' reads |
| [missing-names-cost-the-ledger-its-leader](missing-names-cost-the-ledger-its-leader.md) | 404s starved the voters |
| [moved-page-is-refused-at-a-box-that-is-behind](moved-page-is-refused-at-a-box-that-is-behind.md) | `/help.html` got 503 if its site also had `help/index.html` |
| [moved-site-mates-lose-each-other-in-a-cut](moved-site-mates-lose-each-other-in-a-cut.md) | two boxes that moved in a cut-off site never found each other |
| [mute-cut-refuses-old-version](mute-cut-refuses-old-version.md) | behind a one-way cut, a read ran out of time with an old version in reach |
| [nat-forgets-idle-lanes-and-reads-get-old-versions](nat-forgets-idle-lanes-and-reads-get-old-versions.md) | behind a NAT that forgets idle connections, reads were held and got old versions |
| [new-disk-refills-spare-copies-first](new-disk-refills-spare-copies-first.md) | urgent copies queued behind paced ones |
| [new-module-refuses-a-call-that-must-run-again](new-module-refuses-a-call-that-must-run-again.md) | a new version gave a running call 503 |
| [new-origin-gets-the-old-ones-404](new-origin-gets-the-old-ones-404.md) | a corrected origin was not asked |
| [new-rule-calls-the-previous-releases-module](new-rule-calls-the-previous-releases-module.md) | a new release's rule ran the old release's module |
| [newly-private-name-takes-a-services-client-back](newly-private-name-takes-a-services-client-back.md) | a cut-off box ignored the note for private names |
| [ninth-public-address-is-not-followed](ninth-public-address-is-not-followed.md) | a venue's ninth change of public address was not followed |
| [elections-in-a-cut-lock-a-cookie-out](elections-in-a-cut-lock-a-cookie-out.md) | after four elections, a cut-off box refused a client with cookies every name that it had read |
| [old-name-hides-a-cookies-dropped-tenures](old-name-hides-a-cookies-dropped-tenures.md) | a client went backwards between two ledgers |
| [old-rule-runs-a-new-module](old-rule-runs-a-new-module.md) | one release's rule ran the next release's module |
| [one-slow-sync-makes-an-idle-publisher-refuse](one-slow-sync-makes-an-idle-publisher-refuse.md) | one slow sync had an idle box refuse publishes |
| [origin-304-turns-seconds-into-an-hour](origin-304-turns-seconds-into-an-hour.md) | a 304 made 2 s an hour |
| [origin-304s-cdn-must-revalidate-is-forgotten](origin-304s-cdn-must-revalidate-is-forgotten.md) | a `must-revalidate` for CDNs that first comes in a 304 is not kept |
| [origin-app-shell-replaces-a-real-answer](origin-app-shell-replaces-a-real-answer.md) | an app's shell replaced a feed and a 404 |
| [origin-is-unread-while-three-boxes-are-down](origin-is-unread-while-three-boxes-are-down.md) | some buckets fetched nothing |
| [origin-key-with-brackets-breaks-the-go-client](origin-key-with-brackets-breaks-the-go-client.md) | the clients' spelling had versions of its own |
| [origin-redirect-above-its-url-leads-into-another-bucket](origin-redirect-above-its-url-leads-into-another-bucket.md) | a redirect led into another bucket |
| [origin-redirect-leads-to-another-file](origin-redirect-leads-to-another-file.md) | a redirect lost its `version` |
| [origin-redirect-with-a-latin1-byte-is-503](origin-redirect-with-a-latin1-byte-is-503.md) | a Latin-1 `Location` gave 503 |
| [origin-removal-refuses-revalidating-readers](origin-removal-refuses-revalidating-readers.md) | readers with a tag got 503 for good |
| [origin-removal-takes-readers-back-to-old-bytes](origin-removal-takes-readers-back-to-old-bytes.md) | ending queries took readers back |
| [origins-304-turns-a-folders-page-into-its-marker](origins-304-turns-a-folders-page-into-its-marker.md) | a folder's page became empty at its first refresh |
| [origins-folder-marker-replaces-its-page](origins-folder-marker-replaces-its-page.md) | a folder's empty marker hid its index |
| [origins-marker-replaces-a-chunked-page](origins-marker-replaces-a-chunked-page.md) | a marker hid an index that came in chunks |
| [origins-plain-text-marker-replaces-its-page](origins-plain-text-marker-replaces-its-page.md) | an empty marker with no type hid its folder's index |
| [origins-upload-runs-with-the-buckets-secrets](origins-upload-runs-with-the-buckets-secrets.md) | a visitor's upload ran as a service |
| [outrun-box-cannot-stand-in](outrun-box-cannot-stand-in.md) | among four boxes, a large upload got 503 if a holder died |
| [overlapping-try-passes-for-a-replay](overlapping-try-passes-for-a-replay.md) | a try that had charged was said not to have run |
| [overload-waits-in-two-lines](overload-waits-in-two-lines.md) | an overloaded publisher answered late, and saved little |
| [parallel-reader-is-locked-out-of-a-cut-off-box](parallel-reader-is-locked-out-of-a-cut-off-box.md) | a jar with room was taken for full |
| [passing-read-error-deletes-the-ledger](passing-read-error-deletes-the-ledger.md) | one failed read cost each box its ledger |
| [passing-shortage-deletes-held-files](passing-shortage-deletes-held-files.md) | a moment's lack of room deleted all that a rule had released |
| [pause-sheds-reads](pause-sheds-reads.md) | one pause had a box with CPU to spare refuse up to a third of its reads |
| [pipelined-write-is-taken-for-abandoned](pipelined-write-is-taken-for-abandoned.md) | a client that pipelined and waited got 503 |
| [placeholder-brings-back-headers-that-a-rule-took-off](placeholder-brings-back-headers-that-a-rule-took-off.md) | a folder got headers that its rule had taken off |
| [playlist-overtakes-its-segment](playlist-overtakes-its-segment.md) | a playlist was published before its segment |
| [port-forward-sends-riders-to-a-dead-address](port-forward-sends-riders-to-a-dead-address.md) | a port forward sent riders to the router |
| [post-goes-back-to-a-removed-rule](post-goes-back-to-a-removed-rule.md) | a client that was told that a path takes no POST had its next one run by the previous release's service |
| [post-is-led-by-the-previous-releases-rule](post-is-led-by-the-previous-releases-rule.md) | a POST ran the previous release's service |
| [power-cut-empties-what-a-rule-released](power-cut-empties-what-a-rule-released.md) | held files were not synced |
| [power-cut-takes-back-a-served-version](power-cut-takes-back-a-served-version.md) | a box went back to an older version |
| [private-alias-turns-public-once-the-origin-goes](private-alias-turns-public-once-the-origin-goes.md) | a private name's fetched alias became public once its origin had gone |
| [prompt-retry-is-told-it-was-overtaken](prompt-retry-is-told-it-was-overtaken.md) | a retry that followed its first try's answer got 503 |
| [proxys-404-locks-the-go-client-out](proxys-404-locks-the-go-client-out.md) | a proxy's own 404 was taken for the network's |
| [public-backup-shows-fetch-urls](public-backup-shows-fetch-urls.md) | a backup to a public store showed `--allow-fetch` URLs |
| [publish-hides-a-gone-origins-key-with-a-plus](publish-hides-a-gone-origins-key-with-a-plus.md) | publishing `a b` hid a fetched `a+b` |
| [purge-brings-back-a-takedowns-query-answer](purge-brings-back-a-takedowns-query-answer.md) | a purge brought back a removed file |
| [purge-takes-a-querys-404-below-its-min-version](purge-takes-a-querys-404-below-its-min-version.md) | a query's 404 was older than the deletion |
| [purge-with-a-star-purges-nothing](purge-with-a-star-purges-nothing.md) | a purge of a pattern succeeded and did nothing |
| [put-refuses-a-file-that-is-replaced-by-rename](put-refuses-a-file-that-is-replaced-by-rename.md) | `put` refused whole, unchanged bytes |
| [query-goes-back-at-a-box-behind-the-setting](query-goes-back-at-a-box-behind-the-setting.md) | a URL with a query went from its key's version back to its own older one |
| [query-with-no-record-goes-back-once-its-origin-goes](query-with-no-record-goes-back-once-its-origin-goes.md) | a URL got its key's older version, with nothing to say why |
| [querys-reader-goes-back-to-the-plain-key-in-a-cut](querys-reader-goes-back-to-the-plain-key-in-a-cut.md) | a query's reader got the plain key's old bytes |
| [queued-try-writes-after-a-later-ones-409](queued-try-writes-after-a-later-ones-409.md) | an earlier try paid and wrote after a later one's 409 |
| [quickly-replaced-version-is-held-only-once](quickly-replaced-version-is-held-only-once.md) | what a rule released was never copied again |
| [rare-spelling-reaches-a-private-origin-path](rare-spelling-reaches-a-private-origin-path.md) | rare spellings of a writable prefix were passed to the origin |
| [read-meets-two-lost-homes](read-meets-two-lost-homes.md) | a read that met two lost homes in turn got an older version than one in reach |
| [rebuild-waits-out-a-second-grace](rebuild-waits-out-a-second-grace.md) | lost floors were rebuilt after 150 s |
| [recover-misses-boxes-that-joined-while-it-was-off](recover-misses-boxes-that-joined-while-it-was-off.md) | a recovery gave up what running boxes had |
| [recover-misses-what-follows-rot-on-another-box](recover-misses-what-follows-rot-on-another-box.md) | a recovery gave up entries that a running box had behind a bad byte |
| [recover-stops-at-a-bad-sector-that-was-set-aside](recover-stops-at-a-bad-sector-that-was-set-aside.md) | `recover` could not use a ledger that had been set aside for a bad sector |
| [recoverers-join-token-outlives-its-revocation](recoverers-join-token-outlives-its-revocation.md) | revoking the box that had recovered left its join token good |
| [recovery-puts-saved-answers-in-lost-and-found](recovery-puts-saved-answers-in-lost-and-found.md) | emptying `lost+found` destroyed the answers that retries need |
| [recovery-shrinks-the-cookie](recovery-shrinks-the-cookie.md) | in a cut after a forced recovery, clients with cookies were refused old versions |
| [redirect-takes-a-writable-prefixs-link-to-another-host](redirect-takes-a-writable-prefixs-link-to-another-host.md) | a redirect passed a link on |
| [refreshed-query-falls-back-to-its-key](refreshed-query-falls-back-to-its-key.md) | once an origin had gone, a query's reader got the key's older version |
| [refused-backup-leaks-private-catalogue](refused-backup-leaks-private-catalogue.md) | a backup that refused a public store had already put the catalogue there |
| [refused-deploy-fails-another-that-shares-its-files](refused-deploy-fails-another-that-shares-its-files.md) | a deploy fails if another is refused beside it |
| [refused-recovery-leaves-the-network-halted](refused-recovery-leaves-the-network-halted.md) | a recovery that was refused left the boxes halted |
| [refused-s3-upload-deletes-held-files](refused-s3-upload-deletes-held-files.md) | an upload that was never published took the room of what a rule had released |
| [refused-service-call-eats-the-quota](refused-service-call-eats-the-quota.md) | a refused call kept its room for a day |
| [release-deletes-the-good-twin](release-deletes-the-good-twin.md) | of an upload's several floor files, only one was held |
| [releasing-a-version-prolongs-the-one-before](releasing-a-version-prolongs-the-one-before.md) | a version outlived its rule |
| [rendered-shell-replaces-an-origins-403](rendered-shell-replaces-an-origins-403.md) | an origin's 403 became its app's shell |
| [repair-deletes-the-keepers-last-copies](repair-deletes-the-keepers-last-copies.md) | keepers evicted last copies like a cache |
| [repeated-rollback-hides-what-it-left-out](repeated-rollback-hides-what-it-left-out.md) | a repeated rollback named no removed files |
| [reserve-stops-a-full-origin-bucket](reserve-stops-a-full-origin-bucket.md) | an origin's bucket could not make way once only the room for a repair was left |
| [restarted-box-serves-the-version-before-a-released-one](restarted-box-serves-the-version-before-a-released-one.md) | after a restart in a cut, a box served an older version than it had before |
| [restore-calls-lost-versions-whole](restore-calls-lost-versions-whole.md) | a restore called versions whole that were on no disk |
| [restore-in-doubt-leaves-a-services-state-unmarked](restore-in-doubt-leaves-a-services-state-unmarked.md) | old state and old redirects had no stale mark after a restore |
| [restore-in-doubt-leaves-old-deletions-unmarked](restore-in-doubt-leaves-old-deletions-unmarked.md) | a deletion's 404 was not marked stale |
| [restore-of-a-backup-from-mid-upgrade-never-ends](restore-of-a-backup-from-mid-upgrade-never-ends.md) | a backup in format 3 could not be restored onto new machines |
| [restore-on-a-newer-box-is-deaf-to-venues](restore-on-a-newer-box-is-deaf-to-venues.md) | a restore opened no port for boxes behind NAT |
| [restore-strands-boxes-behind-nat](restore-strands-boxes-behind-nat.md) | boxes behind NAT never found a network that was restored at new addresses |
| [restore-takes-a-rehearsals-snapshot](restore-takes-a-rehearsals-snapshot.md) | after one rehearsal, a real restore went back to the day of the rehearsal |
| [retry-of-a-saved-call-is-told-nothing-was-written](retry-of-a-saved-call-is-told-nothing-was-written.md) | a saved call's retry got 409 |
| [retry-runs-again-once-nothing-is-writable](retry-runs-again-once-nothing-is-writable.md) | a retry charged again |
| [reused-answer-hides-a-clients-first-file-in-a-folder](reused-answer-hides-a-clients-first-file-in-a-folder.md) | a kept answer hid a client's own write |
| [revocation-takes-the-last-kept-copy](revocation-takes-the-last-kept-copy.md) | an unforced revocation took a version's last kept copy |
| [revoke-stops-at-a-boxs-first-refusal](revoke-stops-at-a-boxs-first-refusal.md) | one refused question failed a revocation |
| [revoke-takes-the-last-copies-of-orphans](revoke-takes-the-last-copies-of-orphans.md) | a revocation did not look at orphans |
| [revoke-takes-the-last-kept-copies](revoke-takes-the-last-kept-copies.md) | a revocation did not look at kept copies |
| [revoked-token-releases-versions-at-a-heal](revoked-token-releases-versions-at-a-heal.md) | a revoked token destroyed versions |
| [revoking-a-given-up-box-leaves-its-join-token](revoking-a-given-up-box-leaves-its-join-token.md) | revoking a box whose join was given up left its join token good |
| [revoking-a-mistyped-join-token-succeeds](revoking-a-mistyped-join-token-succeeds.md) | the revocation of a mistyped join token succeeded, and ended nothing |
| [rm-cannot-take-down-a-query-while-the-origin-is-down](rm-cannot-take-down-a-query-while-the-origin-is-down.md) | `rm` needed the origin |
| [rm-denies-a-name-just-published](rm-denies-a-name-just-published.md) | `rm` said that a live name did not exist |
| [rm-of-a-mistyped-private-name-succeeds](rm-of-a-mistyped-private-name-succeeds.md) | `rm` reported the deletion of a name that never existed |
| [rm-with-a-padded-number-releases-another-version](rm-with-a-padded-number-releases-another-version.md) | `rm --version 000063` released version 51 |
| [rollback-brings-back-a-file-removed-meanwhile](rollback-brings-back-a-file-removed-meanwhile.md) | a rollback undid a takedown that came while it ran |
| [rollback-revives-a-file-replaced-before-its-removal](rollback-revives-a-file-replaced-before-its-removal.md) | a rollback served a file that had been overwritten and removed |
| [rollback-undoes-a-takedown-that-has-a-notice](rollback-undoes-a-takedown-that-has-a-notice.md) | a rollback replaced a notice with the file that was taken down |
| [rolling-restarts-stop-the-ledgers-time](rolling-restarts-stop-the-ledgers-time.md) | restarts made expiry late |
| [rot-on-full-disks-is-never-joined](rot-on-full-disks-is-never-joined.md) | a salvage needed room for a second file |
| [rotten-catalogue-on-a-full-disk-stops-every-start](rotten-catalogue-on-a-full-disk-stops-every-start.md) | starting over needed room |
| [rotten-catalogue-panics](rotten-catalogue-panics.md) | a box whose catalogue rotted stopped by a panic |
| [rotten-copy-is-never-read-again](rotten-copy-is-never-read-again.md) | a file that had been put right did not count until a restart |
| [rotten-log-keeps-a-site-mate-from-catching-up](rotten-log-keeps-a-site-mate-from-catching-up.md) | one bad byte in a log kept another box behind |
| [rotten-logs-are-cut-off-and-lose-versions](rotten-logs-are-cut-off-and-lose-versions.md) | one bad byte in each box's log lost versions |
| [routes-line-strips-both-policies](routes-line-strips-both-policies.md) | a route that added to its file's policy lost the rest of it |
| [s3-aborted-upload-is-published-afterwards](s3-aborted-upload-is-published-afterwards.md) | an upload was published after its abort had succeeded |
| [s3-bulk-delete-ignores-an-empty-condition](s3-bulk-delete-ignores-an-empty-condition.md) | an empty ETag deleted the live object |
| [s3-copy-in-parts-is-still-backdated](s3-copy-in-parts-is-still-backdated.md) | a copy in parts kept its source's date |
| [s3-copy-is-backdated-so-a-poller-misses-it](s3-copy-is-backdated-so-a-poller-misses-it.md) | a poller never saw a file that was copied into place |
| [s3-deletes-a-bucket-that-has-an-object](s3-deletes-a-bucket-that-has-an-object.md) | a put and the deletion of its bucket both succeeded |
| [s3-lists-another-bucket-at-a-sites-host](s3-lists-another-bucket-at-a-sites-host.md) | a site's host name gave another bucket's listing |
| [s3-one-token-stops-all-multipart-uploads](s3-one-token-stops-all-multipart-uploads.md) | one token took all of a box's uploads in parts |
| [s3-range-joins-versions-across-an-expiry](s3-range-joins-versions-across-an-expiry.md) | a download joined a version to one that had expired |
| [s3-refuses-debians-chunked-uploads-over-tls](s3-refuses-debians-chunked-uploads-over-tls.md) | a right signature got 403 |
| [s3-refuses-the-go-sdks-default-download](s3-refuses-the-go-sdks-default-download.md) | the Go SDK's transfer manager could download nothing |
| [s3-self-copy-drops-tags-set-meanwhile](s3-self-copy-drops-tags-set-meanwhile.md) | a copy onto itself undid a tagging |
| [s3-sync-fails-behind-a-thin-link](s3-sync-fails-behind-a-thin-link.md) | one `aws s3 sync` failed at an idle box |
| [s3-versions-listing-has-no-latest](s3-versions-listing-has-no-latest.md) | a live key was listed with no latest version |
| [second-fetch-is-sent-on-an-untested-read](second-fetch-is-sent-on-an-untested-read.md) | a charge was sent for a sold seat |
| [second-recovery-is-undone-when-the-first-box-returns](second-recovery-is-undone-when-the-first-box-returns.md) | a first recovery's box undid a second, and 20 acknowledged names got 404 |
| [second-watch-misses-a-version](second-watch-misses-a-version.md) | a watch passed over a version that stood for seconds |
| [service-answers-for-a-file-that-its-box-was-lent](service-answers-for-a-file-that-its-box-was-lent.md) | a rule's service answered for a page that had been published |
| [service-call-gets-403-after-it-has-written](service-call-gets-403-after-it-has-written.md) | a saved call was refused |
| [service-call-locks-its-client-out-of-a-cut-off-box](service-call-locks-its-client-out-of-a-cut-off-box.md) | another bucket's publish locked a caller out |
| [service-cannot-remove-a-folder](service-cannot-remove-a-folder.md) | a removed folder stayed |
| [service-cannot-remove-from-an-open-root](service-cannot-remove-from-an-open-root.md) | a service could not move or remove a file through an open `/` |
| [service-client-goes-back-from-a-queued-write](service-client-goes-back-from-a-queued-write.md) | a client went back from a queued write |
| [service-cookies-tell-which-private-names-exist](service-cookies-tell-which-private-names-exist.md) | the box's cookies told who has an account |
| [service-fetch-sends-a-cut-body](service-fetch-sends-a-cut-body.md) | a request lost its last byte |
| [service-finds-nothing-from-an-open-folder](service-finds-nothing-from-an-open-folder.md) | `openat` found nothing |
| [service-is-refused-for-good-after-4096-removals](service-is-refused-for-good-after-4096-removals.md) | a folder with many removals refused every write |
| [service-rename-strips-a-files-headers](service-rename-strips-a-files-headers.md) | a rename lost a file's headers |
| [service-rewrite-keeps-the-old-files-gzip-header](service-rewrite-keeps-the-old-files-gzip-header.md) | plain bytes were served as gzip |
| [service-rule-takes-a-reader-back-from-a-file](service-rule-takes-a-reader-back-from-a-file.md) | a service answered for a path that had a file |
| [service-sees-a-new-file-dated-1970](service-sees-a-new-file-dated-1970.md) | rivals saw a new file as dated 1970, with inode 0 |
| [service-te-header-breaks-its-http2-answer](service-te-header-breaks-its-http2-answer.md) | a `TE` header broke an HTTP/2 answer |
| [service-that-only-reads-strips-a-files-headers](service-that-only-reads-strips-a-files-headers.md) | opening a file published it again |
| [services-own-etag-locks-the-clients-out](services-own-etag-locks-the-clients-out.md) | a service's `ETag` was taken for a position |
| [set-aside-ledger-goes-by-its-position](set-aside-ledger-goes-by-its-position.md) | a damaged history, and a log's entries after damage, were deleted without proof |
| [shared-line-joins-a-files-year-to-its-paths-life](shared-line-joins-a-files-year-to-its-paths-life.md) | a rewritten path with `max-age=0` was kept for a year |
| [short-cuts-leave-voters-in-two-sites](short-cuts-leave-voters-in-two-sites.md) | after a short cut of one site, the loss of another stopped publishing |
| [short-pause-lets-an-abandoned-put-through](short-pause-lets-an-abandoned-put-through.md) | a put behind a proxy that stayed undid a deletion |
| [shut-out-box-ignores-a-compact-cookie](shut-out-box-ignores-a-compact-cookie.md) | a box that an upgrade had shut out took a client backwards |
| [sick-disk-leaves-files-behind](sick-disk-leaves-files-behind.md) | two kinds of file took room until a restart, or for good |
| [sigterm-breaks-off-forwarded-calls](sigterm-breaks-off-forwarded-calls.md) | a clean stop killed forwarded calls |
| [sigterm-cuts-an-http2-download-behind-a-tcp-proxy](sigterm-cuts-an-http2-download-behind-a-tcp-proxy.md) | a stop cut a download that a proxy was holding |
| [site-home-page-loses-its-no-cache](site-home-page-loses-its-no-cache.md) | the home page was cached for a year |
| [site-wrapped-policy-drops-the-headers-below](site-wrapped-policy-drops-the-headers-below.md) | a wrapped line took the headers below it |
| [sites-cookie-is-taken-for-a-note](sites-cookie-is-taken-for-a-note.md) | a service never saw a cookie named like `tw2025_session` |
| [slash-in-a-parameter-reaches-a-private-origin-path](slash-in-a-parameter-reaches-a-private-origin-path.md) | a stranger read a private file from a Tomcat origin |
| [slow-disk-deletes-copies-on-a-dead-boxs-word](slow-disk-deletes-copies-on-a-dead-boxs-word.md) | a box went on deleting for 20 s after a witness had died |
| [slow-disk-keeps-the-lead](slow-disk-keeps-the-lead.md) | under a leader with a slow disk, 404s and signed reads got 503 |
| [slow-disk-makes-an-idle-publisher-refuse](slow-disk-makes-an-idle-publisher-refuse.md) | one holder's slow disk had an idle box refuse publishes |
| [slow-disk-stops-a-drain](slow-disk-stops-a-drain.md) | a vouch had 15 s, whatever its size |
| [slow-disks-refuse-a-waiting-rival](slow-disks-refuse-a-waiting-rival.md) | slow syncs passed for a cut |
| [slow-keepers-drain-idles-for-minutes](slow-keepers-drain-idles-for-minutes.md) | a trusted box with a slow disk let go of few kept copies each minute |
| [slow-put-is-refused-for-another-names-expiry](slow-put-is-refused-for-another-names-expiry.md) | a put with no rival was told that another came first |
| [slow-sync-refuses-a-client-that-is-ahead](slow-sync-refuses-a-client-that-is-ahead.md) | with no fault but a busy disk, a client got 503 for a version that it had just seen elsewhere |
| [slow-sync-refuses-unchanged-names](slow-sync-refuses-unchanged-names.md) | a slow sync had every read refused |
| [small-file-system-keeps-nothing](small-file-system-keeps-nothing.md) | an empty trusted box had no room for kept or held copies |
| [small-side-finds-stand-ins-one-by-one](small-side-finds-stand-ins-one-by-one.md) | repair behind a cut began over half a minute after its grace |
| [snapshot-meets-old-rot-and-loses-the-ledger](snapshot-meets-old-rot-and-loses-the-ledger.md) | rot in different pages at each box lost the ledger |
| [staged-file-takes-down-the-name-that-it-evicted](staged-file-takes-down-the-name-that-it-evicted.md) | a deploy that never ended made an origin's name 404 a day later |
| [stale-if-error-counts-from-the-first-fetch](stale-if-error-counts-from-the-first-fetch.md) | an unchanged file lost its fallback |
| [start-looks-at-every-boxs-notes](start-looks-at-every-boxs-notes.md) | on a machine that had run many boxes, a start took over 10 s |
| [started-box-owes-no-new-version](started-box-owes-no-new-version.md) | for 8 s after a start, a box could serve a version that it knew to be old |
| [starting-box-resets-a-client](starting-box-resets-a-client.md) | a starting box reset a connection |
| [status-hides-short-versions-during-an-upgrade](status-hides-short-versions-during-an-upgrade.md) | status said that nothing was wrong |
| [stolen-stand-in-is-always-still-fetching](stolen-stand-in-is-always-still-fetching.md) | a thief could keep a copyset at two copies until it was revoked |
| [stuck-http2-publisher-blocks-a-names-writes](stuck-http2-publisher-blocks-a-names-writes.md) | one stuck publisher stopped a name's writes |
| [syncs-count-against-a-publishers-link](syncs-count-against-a-publishers-link.md) | slow disks made a burst of large uploads wait |
| [takedown-ends-with-its-origin](takedown-ends-with-its-origin.md) | a file that was taken down was served again, with a query, once its origin had gone |
| [taken-down-aliases-return-once-the-origin-goes](taken-down-aliases-return-once-the-origin-goes.md) | a removed file came back by its aliases once its origin had gone |
| [thin-publisher-acknowledges-nothing](thin-publisher-acknowledges-nothing.md) | all uploads shared the link until none ended in time |
| [thin-site-becomes-a-home-and-holds-publishes](thin-site-becomes-a-home-and-holds-publishes.md) | publishers waited for a thin line that was a home |
| [third-holder-leaves-a-release-to-others](third-holder-leaves-a-release-to-others.md) | a trusted holder deleted what a rule released, for two that it had not asked |
| [tries-with-one-key-race](tries-with-one-key-race.md) | a retry got 409 and its first try then wrote, or both sent their POST |
| [unfinished-upgrade-still-drops-a-disputed-publish](unfinished-upgrade-still-drops-a-disputed-publish.md) | boxes disagreed until the upgrade was over |
| [unlabelled-kept-copy-misses-lost-and-found](unlabelled-kept-copy-misses-lost-and-found.md) | a given-up version from before format 5 was deleted after 30 days |
| [unreadable-floor-file-is-deleted-as-it-moves](unreadable-floor-file-is-deleted-as-it-moves.md) | a trusted box deleted a copy that it could not read just then |
| [upgrade-ends-though-a-box-has-gone-back](upgrade-ends-though-a-box-has-gone-back.md) | an upgrade ended while a box ran the old build |
| [upgrade-refuses-a-calls-own-retry](upgrade-refuses-a-calls-own-retry.md) | a call's retry got 422 after the upgrade |
| [upgrade-stops-publishes-where-keepers-are-full](upgrade-stops-publishes-where-keepers-are-full.md) | the 507 came before its way out |
| [upgrade-strands-a-gone-origins-queries](upgrade-strands-a-gone-origins-queries.md) | a bucket that listed nothing was at its quota for good |
| [upgraded-box-cannot-give-a-snapshot](upgraded-box-cannot-give-a-snapshot.md) | a box from format 3 had no signed checkpoint to give |
| [upgraded-boxes-disagree-on-a-quota-and-lose-a-publish](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md) | boxes applied one entry differently |
| [upgraded-boxes-expire-a-site-at-different-times](upgraded-boxes-expire-a-site-at-different-times.md) | boxes expired a site at different entries |
| [upgraded-boxes-tag-a-file-differently](upgraded-boxes-tag-a-file-differently.md) | a download began again at a box that tagged its file differently |
| [variants-take-the-room-of-their-own-version](variants-take-the-room-of-their-own-version.md) | a file that fitted got 507 |
| [verify-skips-files-that-only-the-backup-has](verify-skips-files-that-only-the-backup-has.md) | `--verify` and `--check` passed a backup whose only copies of released versions had rotted |
| [version-released-as-it-is-kept-is-held-nowhere](version-released-as-it-is-kept-is-held-nowhere.md) | a rule's release could outrun the first kept copy |
| [voter-killed-while-starting-stops-writes](voter-killed-while-starting-stops-writes.md) | a kill was taken for a reboot |
| [voters-drain-waits-for-a-dead-one](voters-drain-waits-for-a-dead-one.md) | with another voter dead, a drain had not ended after a minute |
| [voters-in-step-split-their-votes](voters-in-step-split-their-votes.md) | an election now and then took over 10 s |
| [voters-with-no-majority-answer-differently](voters-with-no-majority-answer-differently.md) | in mid-upgrade, an upgraded voter acknowledged what the others refused |
| [waiting-calls-bodies-starve-riders](waiting-calls-bodies-starve-riders.md) | strangers' calls for a version that never comes took a small box's time |
| [watch-hides-the-old-version-in-a-cut](watch-hides-the-old-version-in-a-cut.md) | a JavaScript watch gave nothing in a cut |
| [wiped-stand-in-refills-at-a-trickle](wiped-stand-in-refills-at-a-trickle.md) | a stand-in's new disk was filled at 1.5 MB/s |
| [writable-prefix-leaks-by-a-doubled-slash](writable-prefix-leaks-by-a-doubled-slash.md) | another spelling got round a prefix's privacy |
| [wrong-permission-deletes-what-keepers-hold](wrong-permission-deletes-what-keepers-hold.md) | presumed sizes pushed out held files |

## Ended with the new door, copysets and catalogue

| bug | what went wrong |
| --- | --- |
| [announcement-is-capped](announcement-is-capped.md) | a box with over 16,384 unnamed copies tells readers of only the newest |
| [audit-clears-a-newer-suspicion](audit-clears-a-newer-suspicion.md) | a keeper's audit could end a suspicion that arose while it ran |
| [crowd-shuts-newcomers-out](crowd-shuts-newcomers-out.md) | a starved box kept refusing the same riders, while the rest could not even connect |
| [cut-off-box-refuses-a-public-bucket](cut-off-box-refuses-a-public-bucket.md) | a client stops at the 401 of a box that has not heard that a bucket is public |
| [dead-holder-never-replaced-above-90-percent](dead-holder-never-replaced-above-90-percent.md) | with the other disks over 90% full, a dead holder was never replaced |
| [dead-name-pins-the-floor](dead-name-pins-the-floor.md) | once a holder had died, an ordinary box's demand drew no floor copy of its versions |
| [dead-names-stop-a-drain](dead-names-stop-a-drain.md) | a version whose record is full of dead holders can't be drained until one is revoked |
| [deletions-outgrow-the-quota](deletions-outgrow-the-quota.md) | a publisher can grow every box's catalogue with deletions |
| [drain-fills-its-last-recipients](drain-fills-its-last-recipients.md) | a drain in a nearly full network stopped, though the other disks had room between them |
| [go-client-stays-at-a-dead-box](go-client-stays-at-a-dead-box.md) | the Go client went on writing to a dead box while another was well |
| [go-reads-stay-on-a-dead-h2-connection](go-reads-stay-on-a-dead-h2-connection.md) | over HTTPS, a Go client never left a box that hung |
| [goodput-falls-in-a-flood](goodput-falls-in-a-flood.md) | starved boxes in a flood sometimes serve less than half of what they could |
| [h2-unread-on-a-starved-box](h2-unread-on-a-starved-box.md) | unread HTTP/2 answers took a starved box past 300 MB |
| [hung-keeper-never-answers](hung-keeper-never-answers.md) | a publish at a trusted box whose sync hung got no answer |
| [publish-flood](publish-flood.md) | an honest import took a trusted box to 1.4 GB, or failed half of its readers |
| [repair-late-behind-a-second-loss](repair-late-behind-a-second-loss.md) | versions stayed on two copies for two minutes after a wiped box was back |
| [reset-streams-of-one-name-have-no-order](reset-streams-of-one-name-have-no-order.md) | of abandoned HTTP/2 writes of one name that opened together, the last may be dropped |
| [signed-read-is-evicted](signed-read-is-evicted.md) | at a full port, a read that has shown a token can be broken off |
| [slow-sync-falls-behind](slow-sync-falls-behind.md) | a box whose syncs took 200 ms fell seconds behind a quiet ledger |
| [snapshot-needs-a-trusted-box](snapshot-needs-a-trusted-box.md) | a box that the log has left behind can't catch up with an ordinary site-mate |
| [stand-in-paces-what-nobody-wants](stand-in-paces-what-nobody-wants.md) | a fourth floor copy stayed for minutes after a heal |
| [thinning-link-wastes-a-snapshot](thinning-link-wastes-a-snapshot.md) | when a link thins during a snapshot, most of what crosses it for minutes is thrown away |
| [unread-calls-pass-the-memory-bound](unread-calls-pass-the-memory-bound.md) | callers who don't read a service's answers can take a box past 300 MB |
| [wiped-box-drops-a-query](wiped-box-drops-a-query.md) | a box that was catching up gave an origin's answer for no query |
| [wiped-holder-refills-at-leisure](wiped-holder-refills-at-leisure.md) | a wiped box took over 60 s to refill, if its copysets had former holders |
| [write-stays-at-a-failed-handshake](write-stays-at-a-failed-handshake.md) | a Go write whose TLS handshake fails is called unsure, and tries no other box |
| [wrong-clock-misses-a-412](wrong-clock-misses-a-412.md) | a box with a wrong clock served an S3 range just after an overwrite |

## Ended with format 4

These went with the mechanisms that caused them, or are left as a limit that no server could avoid. Older files may name tests that went with those mechanisms too.

| bug | what went wrong |
| --- | --- |
| [abandoned-write-undoes-a-later-one](abandoned-write-undoes-a-later-one.md) | a write that its client had abandoned undid a later one, confirmed at another box |
| [backdated-write-is-refused-for-an-earlier-confirmed-one](backdated-write-is-refused-for-an-earlier-confirmed-one.md) | a write that the box read late gave way to one confirmed before it was sent |
| [backup-takes-a-publish-for-failed](backup-takes-a-publish-for-failed.md) | a publish that was under way at a backup of the voters was judged never to have committed |
| [browser-drops-cookies](browser-drops-cookies.md) | after a burst of over 150 new names, a browser may go backwards on some |
| [browser-is-locked-out-behind-nginx](browser-is-locked-out-behind-nginx.md) | after a burst, a browser's cookies were too long for the proxy, for good |
| [copied-log-elects-by-old-seats](copied-log-elects-by-old-seats.md) | voters that had copied a log elected a second leader, by seats that were gone |
| [keepers-hand-a-copy-back-to-a-thief](keepers-hand-a-copy-back-to-a-thief.md) | one keeper took a liar off a floor, and another put it back, for good |
| [paused-keeper-rests-too-long](paused-keeper-rests-too-long.md) | a keeper that was paused in a sweep left a lost kept copy unreplaced for ten times as long |
| [restore-leaves-out-its-snapshot](restore-leaves-out-its-snapshot.md) | a second restore succeeded, and ignored its snapshot |
| [retried-completion-acknowledged-unsaved](retried-completion-acknowledged-unsaved.md) | a repeated S3 completion was acknowledged from too few disks |
| [dead-links-fill-the-cookie](dead-links-fill-the-cookie.md) | 404s under a dropped rule got a client refused files that nothing had changed |
| [first-box-backup-leads-alone](first-box-backup-leads-alone.md) | one voter of five, put back from when it was the only one, led alone |
| [full-disk-voter-blocks-election](full-disk-voter-blocks-election.md) | one voter that could not be elected kept four sound ones from electing a leader |
| [given-up-fallback-refused-for-good](given-up-fallback-refused-for-good.md) | a client that saw a given-up fallback at a route is refused it, though the fallback is published again |
| [h2-streams-commit-out-of-order](h2-streams-commit-out-of-order.md) | of writes sent together in HTTP/2, an earlier one ended as the newest |
| [holder-sponsors-accomplices](holder-sponsors-accomplices.md) | a stolen holder could have other stolen boxes named, and honest holders then counted them |
| [interrupted-put-publishes-half-of-its-pipe](interrupted-put-publishes-half-of-its-pipe.md) | Ctrl-C could publish what a pipeline had written so far |
| [look-alike-browsers-share-one-merge](look-alike-browsers-share-one-merge.md) | reopened browsers that were alike, and burst together, kept hundreds of cookies |
| [moved-host-name-strands-the-clients](moved-host-name-strands-the-clients.md) | when a host name moves to a bucket whose file is older, the clients are refused that path |
| [new-epoch-hides-a-lost-version](new-epoch-hides-a-lost-version.md) | after a forced recovery, a client that kept cookies went backwards once it had read on |
| [origin-creates-use-up-the-allowance](origin-creates-use-up-the-allowance.md) | create-only writes get readers refused |
| [origin-takedown-is-bypassed](origin-takedown-is-bypassed.md) | a deleted file of an origin is served under a doubled slash |
| [pipelined-writes-are-overtaken](pipelined-writes-are-overtaken.md) | writes that lay behind others on a connection replaced a later one |
| [power-cut-in-a-cut-forgets-five-seconds](power-cut-in-a-cut-forgets-five-seconds.md) | a box that lost power, and came back in a cut, served what it had said was deleted |
| [power-cut-passes-for-a-restore](power-cut-passes-for-a-restore.md) | after a plain power cut, trusted boxes said that they had been restored |
| [preopened-connection-loses-a-confirmed-write](preopened-connection-loses-a-confirmed-write.md) | a write on a connection that was opened early was replaced by an earlier one |
| [recovery-commits-a-publish-with-no-bytes](recovery-commits-a-publish-with-no-bytes.md) | a forced recovery committed publishes whose bytes were gone, and retention then deleted the last good versions |
| [recovery-drops-what-a-survivor-has](recovery-drops-what-a-survivor-has.md) | a recovery gave up publishes that a living voter had |
| [recovery-resumes-a-lifted-retention](recovery-resumes-a-lifted-retention.md) | a recovery brought back a rule that had been lifted, and it released versions at once |
| [release-hides-old-version](release-hides-old-version.md) | releasing a middle version stops an older one from being served in a cut |
| [restore-deletes-a-publish-under-way](restore-deletes-a-publish-under-way.md) | boxes that were all put back from backups deleted an acknowledged file |
| [revoked-voters-cannot-be-recovered-to](revoked-voters-cannot-be-recovered-to.md) | no box follows a recovery on a voter that was revoked |
| [s3-copy-changes-the-type](s3-copy-changes-the-type.md) | an S3 copy had another type than its source |
| [s3-download-spliced](s3-download-spliced.md) | `aws s3 cp` exited 0 with a file made of two versions |
| [s3-finished-download-holds-back-the-next](s3-finished-download-holds-back-the-next.md) | over S3, three kinds of honest reader were refused the newest version |
| [s3-guard-refuses-a-reader](s3-guard-refuses-a-reader.md) | over S3, a new read that looks like the rest of a download is refused the new version |
| [s3-mirror-misses-a-slow-upload](s3-mirror-misses-a-slow-upload.md) | a sync between buckets never copies a version that was being uploaded while it last ran |
| [s3-neighbours-range-ends-the-guard](s3-neighbours-range-ends-the-guard.md) | another reader's range let a download be spliced |
| [s3-tools-act-on-a-stale-head](s3-tools-act-on-a-stale-head.md) | in a cut, S3 tools act for good on a stale answer |
| [service-folder-goes-missing-in-a-cut](service-folder-goes-missing-in-a-cut.md) | a cut-off box told a service that a folder was missing, below which its client had read |
| [sole-voter-empty-disk](sole-voter-empty-disk.md) | the only voter never votes again after it comes back on an empty disk |
| [stolen-site-stands-in-for-itself](stolen-site-stands-in-for-itself.md) | honest holders choose a stolen holder's site-mate for its copy, and then count both |
| [three-bad-chunks-lose-a-version](three-bad-chunks-lose-a-version.md) | a different bad chunk in each copy lost a version |
| [three-voters-and-a-restart](three-voters-and-a-restart.md) | with two voters dead, a restart of a third stops publishing until a fourth is back |
| [unanswered-writes-dropped](unanswered-writes-dropped.md) | whole writes that only waited their turn were dropped |
| [unanswered-writes-still-dropped](unanswered-writes-still-dropped.md) | writes that waited to be let in were dropped, and a burst lost its newest |
| [voter-without-certificate-waits-for-a-leader](voter-without-certificate-waits-for-a-leader.md) | one of two voters that has lost its certificate can't join again |
| [witness-of-another-history](witness-of-another-history.md) | a stolen box that kept a signed head of another history can stop the ledger |

## The reviews of `903b918`, and their cases

The cases on real boxes were last run at `a96c166e`, where 90 of 93 passed, and those in Go at `53b7b934`. One that passes may have left a narrower bug, which is then among the open ones.

| bug | what went wrong | its case |
| --- | --- | --- |
| [abandoned-reads-queue](abandoned-reads-queue.md) | one rider sought and left, and the site's reads stalled for 40 s | passes |
| [admin-order-at-web-port](admin-order-at-web-port.md) | at the wrong port, `revoke` revoked nothing, and `certificate` published the private key | passes |
| [announcement-serial](announcement-serial.md) | two ways to lose an announcement for a whole cut | no longer compiles; its two scenarios pass as tests |
| [blind-holder](blind-holder.md) | a box that could not get the ledger was counted as a holder for ever | passes |
| [browser-mixes-releases](browser-mixes-releases.md) | a browser went backwards, and mixed two releases | passes |
| [claimed-disk-draws-the-floor](claimed-disk-draws-the-floor.md) | a stolen box drew most new versions, and its join token then took all three copies | passes |
| [cut-ignores-site-mate](cut-ignores-site-mate.md) | a cut-off box refused what its site-mate had whole | passes |
| [cut-other-variant](cut-other-variant.md) | a cut-off box that had an object whole, in gzip, refused it | passes |
| [cut-partial-variant](cut-partial-variant.md) | a cut-off box broke off every browser's transfer, though it had a floor copy | passes |
| [cut-refuses-fetchable](cut-refuses-fetchable.md) | behind a cut, a box threw away a fetch that worked | passes |
| [decode-memory-bomb](decode-memory-bomb.md) | 31 MB from a stolen box took a voter to 2.8 GB | passes |
| [deploy-repeated](deploy-repeated.md) | deploy said that nothing had changed while its release was live, and rollback then did nothing | passes |
| [drain-stops-ledger](drain-stops-ledger.md) | `drain` said "it can be switched off" of a box that the ledger needed | passes |
| [drained-box-cannot-be-revoked](drained-box-cannot-be-revoked.md) | a stolen box that left the roster could not be shut out | passes |
| [empty-bucket-flag-grants-all](empty-bucket-flag-grants-all.md) | an unset variable made a token for every bucket, and a publish unconditional | passes |
| [expiry-tears-a-release](expiry-tears-a-release.md) | setting an expiry deleted a fresh release's unchanged files | passes |
| [failed-remap-deletes-copies](failed-remap-deletes-copies.md) | one ignored error made every record look released | passes |
| [fallback-etag-backwards](fallback-etag-backwards.md) | a client that always sent its last ETag got a deleted page's first version | passes |
| [fallback-for-new-name](fallback-for-new-name.md) | a script that had just been published was answered with index.html, to be kept for a year | passes |
| [false-overload](false-overload.md) | an idle box took its own waiting for a flood | passes |
| [fast-clock-refuses-link](fast-clock-refuses-link.md) | a box that restarted in a cut with a fast clock refused good links | passes |
| [flap-memory](flap-memory.md) | outages of six hours ago made a repair take 13 minutes | passes |
| [full-disk-rot](full-disk-rot.md) | on a full disk, a copy that might be the last good one was deleted, and a useless one was kept | passes |
| [future-date-pins-origin-objects](future-date-pins-origin-objects.md) | what was fetched under a wrong date was never checked with its origin again | passes |
| [future-date-stops-the-ledger](future-date-stops-the-ledger.md) | voters that had heard a date in the future refused those that had not | passes |
| [gossip-pins-demand-copies](gossip-pins-demand-copies.md) | one false figure in gossip kept demand copies from making way for the floor | passes |
| [h2-burst-evicts-slow-riders](h2-burst-evicts-slow-riders.md) | one stranger's connection broke off every slow download | passes |
| [h2-unread-small-answers](h2-unread-small-answers.md) | HTTP/2 answers that nobody read were on nobody's account, some for ever | passes |
| [half-joined-box-stops-the-founder](half-joined-box-stops-the-founder.md) | a second trusted box that died while joining stopped the first at its next restart | passes |
| [handler-slots-stop-publishing](handler-slots-stop-publishing.md) | a stolen box took every handler's place by connecting again | passes |
| [held-by-a-claim](held-by-a-claim.md) | a box that claimed a copy and sent nothing held a read, and cost it the older version | passes |
| [hung-disk](hung-disk.md) | a box whose disk hung was never replaced, and its readers hung too | passes |
| [idempotency-key-poison](idempotency-key-poison.md) | one header made every voter panic, at every start | passes |
| [large-catalogue-ends-snapshots](large-catalogue-ends-snapshots.md) | at about 4 GB no box could join or refill its disk | passes |
| [last-admin-race](last-admin-race.md) | two admins revoked each other, and left none | passes |
| [leader-disk-hangs](leader-disk-hangs.md) | one hung disk at the leader stopped the ledger | passes |
| [long-cut-never-heals](long-cut-never-heals.md) | an ordinary box that was cut off for two months needed a new join token | passes |
| [ls-hides-stale](ls-hides-stale.md) | `ls` gave an old listing as the truth | passes |
| [moved-voters-stuck](moved-voters-stuck.md) | two of three voters were renumbered together, and there was never a leader again | passes |
| [observer-token-locks-riders-out](observer-token-locks-riders-out.md) | refused writes with any token could not be evicted | passes |
| [old-credentials-never-rejoin](old-credentials-never-rejoin.md) | a voter rebuilt from old credentials and an empty disk was shut out | passes |
| [one-broken-link](one-broken-link.md) | two sites that could not reach each other had the same versions copied and deleted for ever | passes |
| [one-bucket-starves-services](one-bucket-starves-services.md) | one bucket's busy services kept every worker | passes |
| [open-uploads-take-all-disks](open-uploads-take-all-disks.md) | a bucket with a quota of 1 MB reserved 6 GB, and kept it after its token was revoked | passes |
| [open-uploads-take-memory](open-uploads-take-memory.md) | one presigned PUT, opened 900 times, took a box to 819 MB | passes |
| [origin-cut-short](origin-cut-short.md) | a third of an origin's file became a whole version | passes |
| [origin-endless-answer](origin-endless-answer.md) | one endless answer stopped a bucket's fetches and purges | passes |
| [origin-scan-blocks-new-keys](origin-scan-blocks-new-keys.md) | a scan at two boxes stopped an origin's new keys at all the others | passes |
| [padded-announcements-fill-disks](padded-announcements-fill-disks.md) | a stolen box filled every box's file system | passes |
| [partial-heal-is-slow](partial-heal-is-slow.md) | after a partial heal, the time to find a trusted box grew with the network | passes |
| [partial-instead-of-refusal](partial-instead-of-refusal.md) | a cut-off box said 200, and sent only the start | passes |
| [poisoned-snapshots](poisoned-snapshots.md) | a stolen box ended every snapshot, for good | passes |
| [publish-flood](publish-flood.md) | an honest import took a trusted box to 1.4 GB, or failed half of its readers | passes at its own width; not at 2,000 |
| [recovered-box-leads-alone](recovered-box-leads-alone.md) | after a forced recovery, one old disk forked the ledger | passes |
| [recovery-deletes-saved](recovery-deletes-saved.md) | after a forced recovery, boxes destroyed intact copies of acknowledged versions | passes |
| [release-hides-old-version](release-hides-old-version.md) | releasing a middle version stops an older one from being served in a cut | **fails** |
| [restored-voters-fork](restored-voters-fork.md) | voters that were all put back from a backup gave 15 version numbers twice | passes |
| [revoke-three-voters](revoke-three-voters.md) | an operator's orders could leave the ledger without a majority, for good | passes |
| [rm-erases-history](rm-erases-history.md) | releasing one version destroyed those that the rule was to keep | passes |
| [rollback-below-floor](rollback-below-floor.md) | a rollback was acknowledged with one copy of a file | passes |
| [rollbacks-outgrow-the-quota](rollbacks-outgrow-the-quota.md) | empty requests grew every box's catalogue without bound | passes |
| [s3-complete-twice](s3-complete-twice.md) | a retried multipart completion published again, over a later write | passes |
| [s3-copy-stale-source](s3-copy-stale-source.md) | an S3 copy published a stale source, and undid an acknowledged write | passes |
| [s3-download-spliced](s3-download-spliced.md) | `aws s3 cp` exited 0 with a file made of two versions | passes |
| [s3-signed-headers-bomb](s3-signed-headers-bomb.md) | one unsigned S3 request took 400 MB of a trusted box | passes |
| [service-404-on-full-disk](service-404-on-full-disk.md) | a box's full disk was taken for the module's fault, and remembered | passes |
| [service-load-pileup](service-load-pileup.md) | calls to ordinary .wasm files piled their bytes up in the box | passes |
| [service-long-path](service-long-path.md) | a guest could hand the box text of any length | passes |
| [silent-loss](silent-loss.md) | a version with no copy left was reported nowhere, and `revoke` could cause that unwarned | passes |
| [silent-source](silent-source.md) | a holder that answered probes and sent no bytes stayed the first choice | passes |
| [staged-twice](staged-twice.md) | the fault check's judge blamed a box for a refusal that was right | passes |
| [starved-one-way-cut](starved-one-way-cut.md) | a starved box behind a one-way cut refused what it held | passes |
| [suspended-serves-old-unmarked](suspended-serves-old-unmarked.md) | a suspended machine didn't know that it had been paused | passes |
| [thief-denies-old-versions](thief-denies-old-versions.md) | a stolen box made its site-mate refuse what it held | passes |
| [thief-fills-every-floor](thief-fills-every-floor.md) | one stolen box had every other fill its disk with floor copies | passes |
| [thief-vouches-for-freshness](thief-vouches-for-freshness.md) | a stolen box made its site-mate say 404 for new names | passes |
| [thin-link-worse-than-cut](thin-link-worse-than-cut.md) | on a thin link a box never caught up, and refused what it had served with no link | passes |
| [three-voters-and-a-restart](three-voters-and-a-restart.md) | with two voters dead, a restart of a third stops publishing until a fourth is back | **fails** |
| [too-many-versions-back](too-many-versions-back.md) | a cut-off box refused the version that it held, since 1,030 had followed it | passes |
| [trusted-pair-stays-expired](trusted-pair-stays-expired.md) | trusted boxes shut each other out by their certificates' dates | passes |
| [two-ledgers-guide](two-ledgers-guide.md) | the recovery guide's cure destroyed versions that both ledgers had | passes with the guide's new cure; the case has the old one written into it |
| [two-ledgers-publishes](two-ledgers-publishes.md) | holders on the rival ledger deleted all three copies of a fresh version | passes, but only because none of its 40 publishes is now acknowledged |
| [two-old-disks-fork](two-old-disks-fork.md) | two voters that knew that their disks were old voted anyway | passes |
| [two-slow-uploads-block-text](two-slow-uploads-block-text.md) | two slow uploads made every other bucket's large text 503 | passes |
| [undated-after-an-ack](undated-after-an-ack.md) | a new leader acknowledged writes before it had logged the date | passes |
| [variants-outlive-refused-uploads](variants-outlive-refused-uploads.md) | refused uploads left 450 MB of variants, outside the quota | passes |
| [voters-at-new-addresses](voters-at-new-addresses.md) | voters that came back at new addresses never found each other | passes |
| [watch-deleted-name-in-cut](watch-deleted-name-in-cut.md) | a watch of a deleted name hung at a box that was cut off | passes |
| [write-follows-redirect](write-follows-redirect.md) | `put` and `rm` exited 0, having written nothing | passes |
| [wrong-clock-takes-expired-link](wrong-clock-takes-expired-link.md) | a box with a wrong clock served private bytes to an expired link | passes |

## The others that are mended

These were read from the code, or found since by testers, by attacks on the fixes, by the outside check or by the simulation.

| bug | what went wrong |
| --- | --- |
| [304-respells-the-tag](304-respells-the-tag.md) | a 304 for a site's fallback named a tag that the client did not hold |
| [a-skip-hid-a-cut-off-site](a-skip-hid-a-cut-off-site.md) | a fault test was skipped on lossy links, where it could be set up and sometimes failed |
| [all-holders-dead-shows-nowhere](all-holders-dead-shows-nowhere.md) | a version whose three holders were all dead was in no gauge |
| [announced-trailers-take-memory](announced-trailers-take-memory.md) | one line of a header took a box to 1.5 GB |
| [away-then-blind](away-then-blind.md) | a box that had been away while its disk was changed, and then could not get the ledger, was replaced late |
| [behind-box-gives-an-old-redirect](behind-box-gives-an-old-redirect.md) | a box that knew that a site had changed gave the old release's redirect |
| [blind-judges](blind-judges.md) | the fault check's judge excused far more than the promises do |
| [board-cost-flake](board-cost-flake.md) | a test of announcements' cost failed now and then |
| [broken-link-beside-a-death](broken-link-beside-a-death.md) | with no leader, a broken link and a dead holder still had a version copied and deleted for ever |
| [broken-module-goes-backwards](broken-module-goes-backwards.md) | a client whose call had failed on a new module was then given the old one |
| [browser-goes-back-to-an-old-rewrite](browser-goes-back-to-an-old-rewrite.md) | a cut-off box led a browser back to where a path used to lead |
| [browser-keeps-the-stale-mark](browser-keeps-the-stale-mark.md) | in a browser, a version that was once stale stayed so after the cut had healed |
| [burst-on-real-tcp-gets-old](burst-on-real-tcp-gets-old.md) | a burst of reads on a thin uplink gets old versions, 503s and broken transfers, with no fault |
| [busy-folder-refuses-a-whole-site](busy-folder-refuses-a-whole-site.md) | following one busy folder got a client refused a whole site in a cut |
| [busy-proxy-undoes-the-cookie-merge](busy-proxy-undoes-the-cookie-merge.md) | behind a proxy that another browser was using, a browser still went backwards after a burst |
| [cache-keeps-an-ended-cors-grant](cache-keeps-an-ended-cors-grant.md) | a page went on reading an object after the bucket's CORS rules had shut it out |
| [ceiling-refuses-a-browser-that-saw-nothing-new](ceiling-refuses-a-browser-that-saw-nothing-new.md) | a box refused every name to a browser, though it had all that the browser saw |
| [choked-uplink-flake](choked-uplink-flake.md) | a test of a choked uplink had a data race of its own |
| [chown-after-a-power-cut-fills-the-disks](chown-after-a-power-cut-fills-the-disks.md) | a `chown` after a power cut had a whole release set aside, and deploys were refused |
| [chromium-taken-for-curl](chromium-taken-for-curl.md) | a busy browser was given only one cookie, and went backwards |
| [claimed-demand-draws-the-floor](claimed-demand-draws-the-floor.md) | three stolen boxes could draw all three copies of any version, by claiming readers |
| [clients-at-a-host-name](clients-at-a-host-name.md) | at a site's host name, the clients gave another version, or another bucket's bytes |
| [credit-stalls-drain](credit-stalls-drain.md) | a link that broke during a drain could stop it for as long as the link was down |
| [crowded-curl-is-refused-after-a-recovery](crowded-curl-is-refused-after-a-recovery.md) | `curl -Z` was refused every name from before a forced recovery |
| [cure-keeps-the-other-sides-redirects](cure-keeps-the-other-sides-redirects.md) | after the cure for two ledgers, boxes went on applying the given-up side's rules |
| [cure-keeps-the-other-sides-validators](cure-keeps-the-other-sides-validators.md) | after the cure for two ledgers, an origin was asked about one name with another's validator |
| [cure-serves-the-other-sides-bytes](cure-serves-the-other-sides-bytes.md) | after two ledgers were made one, boxes served the other side's bytes under this side's numbers |
| [curl-jar-goes-backwards](curl-jar-goes-backwards.md) | curl's cookie file grew without bound, and then it went backwards |
| [curl-polling-goes-backwards](curl-polling-goes-backwards.md) | a curl that followed a few names still grew its cookie file without bound, and went backwards |
| [dead-gateway-silences-its-site](dead-gateway-silences-its-site.md) | just after a site's gateway dies, a box may take the whole site for out of reach |
| [dead-process-announces-late](dead-process-announces-late.md) | a dead process's announcement left its address in the roster |
| [dead-process-finishes-its-handshake-late](dead-process-finishes-its-handshake-late.md) | a dead process's connection passed for the newest, and its deletion undid a confirmed publish |
| [dead-rover-with-no-stand-in](dead-rover-with-no-stand-in.md) | no floor copy followed demand while the rover was dead and three older names were alive |
| [dead-site-mate-pins-the-floor](dead-site-mate-pins-the-floor.md) | demand drew no floor copy to a site whose own holder had died |
| [deleted-child-hides-what-made-way](deleted-child-hides-what-made-way.md) | a deleted name below a file kept a service from having that file fetched again |
| [deletion-needs-the-first-four-sites](deletion-needs-the-first-four-sites.md) | with three sites down, every deletion, release and deploy got 503 |
| [deletions-pass-no-gate](deletions-pass-no-gate.md) | one token's deletions locked riders out, and took a gigabyte |
| [deletions-take-the-ledgers-room](deletions-take-the-ledgers-room.md) | on full file systems, deletions stopped the ledger, and no release could free room |
| [deploy-hides-its-doubt](deploy-hides-its-doubt.md) | `deploy` said "connection refused" of a release that was live |
| [deploy-keeps-old-staged-headers](deploy-keeps-old-staged-headers.md) | a deploy ignored headers that were staged again |
| [deploy-misses-a-copy-in-progress](deploy-misses-a-copy-in-progress.md) | deploy released part of a folder whose copier kept old dates |
| [deploy-publishes-part-of-a-growing-file](deploy-publishes-part-of-a-growing-file.md) | `deploy` released the first part of a file that was still being written |
| [dial-race-flake](dial-race-flake.md) | the tests of the shaped links had a data race on a starved machine |
| [drain-overlooks-lost-files](drain-overlooks-lost-files.md) | a box that had lost its files was said to have handed them on |
| [dropped-rewrite-strands-the-clients](dropped-rewrite-strands-the-clients.md) | a client that had read a path through a rewrite never took the 404 once the rule had gone |
| [duplicate-deleted-unread](duplicate-deleted-unread.md) | of two files for one upload, one was deleted at the start without being read |
| [elections-stop-expiry](elections-stop-expiry.md) | while leaders kept changing, nothing expired |
| [emptied-under-a-running-box](emptied-under-a-running-box.md) | a box whose data directory was emptied went on voting into deleted files |
| [ended-cookies-pile-up](ended-cookies-pile-up.md) | a simple cookie jar grew without bound |
| [expiry-early-after-delete](expiry-early-after-delete.md) | a version that had been deleted and published again expired early |
| [expiry-ends-a-deletion-at-an-origin](expiry-ends-a-deletion-at-an-origin.md) | an object that a publisher had deleted came back from the origin |
| [expiry-late-with-many-buckets](expiry-late-with-many-buckets.md) | among many buckets an expiry was up to 66 s late, where 30 are promised |
| [expiry-put-off](expiry-put-off.md) | versions outlived their expiry by up to a whole period |
| [expiry-waits-for-a-big-bucket](expiry-waits-for-a-big-bucket.md) | while one bucket had a backlog to release, no other's names expired |
| [fallback-at-a-box-that-is-behind](fallback-at-a-box-that-is-behind.md) | a box that had been told of a new page gave the fallback for it |
| [fallback-hides-a-lost-page](fallback-hides-a-lost-page.md) | after a forced recovery, a client that had seen a given-up page got the site's fallback |
| [fallback-loses-a-cdn-no-store](fallback-loses-a-cdn-no-store.md) | a fallback dropped a `no-store` that was meant for a CDN |
| [fallback-loses-no-store](fallback-loses-no-store.md) | caches could store a fallback that its owner had forbidden them |
| [fallback-refuses-min-version](fallback-refuses-min-version.md) | a deleted page at a site with a fallback got 503 for good |
| [false-consent-churns-a-stand-in](false-consent-churns-a-stand-in.md) | two stolen boxes can have an honest stand-in's copy made and deleted for ever |
| [far-box-sends-a-part](far-box-sends-a-part.md) | long after a version's holders had stopped, a box said 200 and sent only the start |
| [first-pipelined-write-replaces-a-confirmed-one](first-pipelined-write-replaces-a-confirmed-one.md) | the first write on a closed connection replaced a later, confirmed one |
| [fleet-cannot-join](fleet-cannot-join.md) | boxes that joined at once by one token queued until most timed out |
| [floor-stays-in-one-site](floor-stays-in-one-site.md) | after a restart, three copies in one site were taken for a floor |
| [forecast-ignores-kept-versions](forecast-ignores-kept-versions.md) | under `retain --days 30`, status gave 208 days to disks that took nine more publishes |
| [forgotten-loan-revives-a-record](forgotten-loan-revives-a-record.md) | a box that had said a name was gone could go back to its old record |
| [former-host-name-denies-other-buckets](former-host-name-denies-other-buckets.md) | a cut-off box gave 404 for what its client had been served at a host name that was freed or moved |
| [fourth-copy-outlasts-a-drain](fourth-copy-outlasts-a-drain.md) | the outside check took moves that were under way for fourth copies that stayed |
| [fourth-copy-outlasts-an-upgrade](fourth-copy-outlasts-an-upgrade.md) | a stand-in that was named on an old build never learnt that its copy was disputed |
| [freed-host-name-goes-back-to-its-site](freed-host-name-goes-back-to-its-site.md) | a cut-off box served a site at a host name that a client had seen taken away |
| [freed-host-name-refuses-the-sites-tags](freed-host-name-refuses-the-sites-tags.md) | once a host name was freed, a client that held one of the site's files was refused that path |
| [fsck-calls-a-repaired-floor-short](fsck-calls-a-repaired-floor-short.md) | `fsck` said "below floor" of versions that had three copies |
| [fsck-fails-for-released-versions](fsck-fails-for-released-versions.md) | `fsck` found versions below their floor that had just been released |
| [fsck-finds-released-versions-lost](fsck-finds-released-versions-lost.md) | `fsck` counted a version as lost that had just been released |
| [fsck-test-races-the-scrub](fsck-test-races-the-scrub.md) | a test of `fsck` failed when the box mended the rot first |
| [full-lineage-stops-a-drain](full-lineage-stops-a-drain.md) | five dead holders that were not revoked stopped a drain |
| [get-locks-the-owner-out](get-locks-the-owner-out.md) | `get` took a file from its owner, and replaced the file behind `/dev/stdout` |
| [get-replaces-a-link](get-replaces-a-link.md) | `get` replaced a symbolic link, and left its file old |
| [given-up-deploy-loses-a-reused-file](given-up-deploy-loses-a-reused-file.md) | a file that a given-up deploy had used again was deleted, and not set aside |
| [given-up-deploy-loses-its-files](given-up-deploy-loses-its-files.md) | a day after a forced recovery, the files of a deploy that it gave up were deleted |
| [given-up-token-links-cannot-be-revoked](given-up-token-links-cannot-be-revoked.md) | no command could end the links of a token that a recovery had given up |
| [given-up-writes-drop-their-tokens-newest](given-up-writes-drop-their-tokens-newest.md) | writes that send no body can drop their own token's whole ones |
| [go-client-breaks-anothers-delete](go-client-breaks-anothers-delete.md) | a write that was given up could put another's deletion in doubt |
| [go-client-fails-over-512-at-a-time](go-client-fails-over-512-at-a-time.md) | the Go client left a dead box slowly, and ran out of files |
| [go-client-memory](go-client-memory.md) | the clients forgot what they had listed, and mixed up two names' versions |
| [go-client-read-moves-its-writes](go-client-read-moves-its-writes.md) | a Go client's confirmed write was undone by its own earlier one |
| [go-client-short-write-waits-for-long-ones](go-client-short-write-waits-for-long-ones.md) | slow uploads held up every other write of a Go Client |
| [go-list-goes-back](go-list-goes-back.md) | the Go client listed an older version than it had read |
| [go-put-of-unknown-size-publishes-nothing](go-put-of-unknown-size-publishes-nothing.md) | `Put` with a size of -1 published an empty version |
| [go-write-in-doubt-leaves-a-paused-box](go-write-in-doubt-leaves-a-paused-box.md) | over HTTPS, a Go client's confirmed write was undone by its own earlier one |
| [h2-bodies-evict-honest-calls](h2-bodies-evict-honest-calls.md) | strangers' large HTTP/2 bodies got honest calls of 200 KB evicted |
| [half-closed-download-holds-a-name](half-closed-download-holds-a-name.md) | a slow download between two writes held up the name's other writers |
| [half-joined-box-stops-a-restarted-founder](half-joined-box-stops-a-restarted-founder.md) | an only voter and a box that had died while joining waited for each other |
| [header-stays-on-dropped-and-signed](header-stays-on-dropped-and-signed.md) | a header that a deploy took away stayed in browsers, on dropped files and signed paths |
| [hung-calls-freeze-the-box](hung-calls-freeze-the-box.md) | with every read and write of a file held, a box stopped answering altogether |
| [hung-credentials-sync-freezes-the-ledger](hung-credentials-sync-freezes-the-ledger.md) | a box whose credentials' disk hung in a sync stopped following the ledger |
| [hung-disk-hangs-lent-reads](hung-disk-hangs-lent-reads.md) | at a box whose disk hung, reads of names that had changed hung too |
| [hung-last-copy-revoked](hung-last-copy-revoked.md) | `revoke` gave no warning of a last copy whose disk was hanging |
| [import-loses-variants](import-loses-variants.md) | an honest import of text was published without its compressed variants |
| [js-client-cors](js-client-cors.md) | in a browser, the JavaScript client failed against a healthy box in three ways |
| [js-forgets-an-origins-redirect](js-forgets-an-origins-redirect.md) | the JavaScript client got an old object back after its origin had redirected the name |
| [js-fourth-watch-stays-at-a-cut-off-box](js-fourth-watch-stays-at-a-cut-off-box.md) | a page's fourth watch never left a box that was cut off |
| [js-redirect-goes-to-null](js-redirect-goes-to-null.md) | the JavaScript client gave a site's home page as the bytes of a redirected file |
| [js-redirect-hides-the-stale-mark](js-redirect-hides-the-stale-mark.md) | the JavaScript client gave an answer as current that a stale redirect had led to |
| [js-second-redirected-read-needs-cors](js-second-redirected-read-needs-cors.md) | from another origin, the JavaScript client's second read of a redirected path failed |
| [js-watch-confuses-names-of-one-release](js-watch-confuses-names-of-one-release.md) | a watch missed its path's move to another file of the same release |
| [js-watch-ends-behind-a-stale-redirect](js-watch-ends-behind-a-stale-redirect.md) | a cut ended a JavaScript watch of a redirected name for good |
| [js-watch-is-silent-under-a-get-only-cors-rule](js-watch-is-silent-under-a-get-only-cors-rule.md) | in a browser, a watch never yielded if its bucket's CORS rule allowed only `GET` |
| [js-watches-fill-the-browsers-connections](js-watches-fill-the-browsers-connections.md) | a page with many watches heard of versions late, and its reads waited |
| [keyed-removal-is-refused-at-a-full-quota](keyed-removal-is-refused-at-a-full-quota.md) | a call that only removes gets 507 |
| [kill-at-a-snapshot-forgets-the-break](kill-at-a-snapshot-forgets-the-break.md) | a box with no tenure that died as it took a snapshot deleted what restored voters had lost |
| [labs-excuse-refusals](labs-excuse-refusals.md) | the lab and the simulation at size took no refused read for a violation |
| [large-batch-evicts-tls-riders](large-batch-evicts-tls-riders.md) | under TLS a starved box began more newcomers than it had room for, and evicted honest riders |
| [largest-release-refused](largest-release-refused.md) | a release within the documented limits was too large for its entry |
| [last-answers-cookies-lack-the-canaries](last-answers-cookies-lack-the-canaries.md) | a script that sends back only the last answer's cookies was taken for a browser that had dropped some |
| [last-copies-queue-behind-a-thin-site](last-copies-queue-behind-a-thin-site.md) | last copies stayed single for many minutes, if the first stand-ins shared a thin link |
| [late-answer-of-a-detached-origin](late-answer-of-a-detached-origin.md) | an origin deleted or replaced objects after it had been taken away |
| [late-catch-up-hides-a-restore](late-catch-up-hides-a-restore.md) | restored voters that caught up in their seats made no cold start, and a lifted rule deleted files |
| [late-order-undoes-a-later-one](late-order-undoes-a-later-one.md) | an order that its client had given up on made a private bucket public again |
| [late-purge-undoes-a-deletion](late-purge-undoes-a-deletion.md) | one purge took effect twice, and brought back what had been deleted between |
| [late-s3-setting-undoes-a-later-one](late-s3-setting-undoes-a-later-one.md) | a bucket's setting that its S3 client had given up on undid a later one |
| [lead-keeps-a-start-back](lead-keeps-a-start-back.md) | beside a stolen lead, a version with three holders in reach was refused for 20 s |
| [ledger-written-under-the-mount](ledger-written-under-the-mount.md) | with its volume away, the ledger began its next files in an old folder under the mount |
| [left-delete-bucket-undoes-create-bucket](left-delete-bucket-undoes-create-bucket.md) | a DeleteBucket whose client had left undid that client's CreateBucket |
| [left-deploy-undoes-a-later-write](left-deploy-undoes-a-later-write.md) | a deploy whose client had left landed on top of a later write that was confirmed |
| [left-order-undoes-a-later-one](left-order-undoes-a-later-one.md) | an order that was under way when its client left made a private bucket public again |
| [left-write-undoes-a-bulk-delete-or-the-other-port](left-write-undoes-a-bulk-delete-or-the-other-port.md) | a write whose client had left undid one at the other port, or a `DeleteObjects` |
| [lent-head-hides-the-old-copy](lent-head-hides-the-old-copy.md) | after a HEAD or a small range by a loan, a cut-off box refused the version that it had whole |
| [lineages-split-the-holders](lineages-split-the-holders.md) | an upgraded box and an old one could name different holders after the same entries |
| [link-cookie-misses-an-accented-folder](link-cookie-misses-an-accented-folder.md) | the segments of a signed stream got 401 in a folder whose name is not ASCII |
| [link-cookie-misses-its-folder](link-cookie-misses-its-folder.md) | a signed link opened a playlist and none of its segments, in a folder with punctuation in its name |
| [link-cookies-crowd-out](link-cookies-crowd-out.md) | a player's ninth playlist in a folder had its segments refused |
| [linked-ledger-is-thrown-away](linked-ledger-is-thrown-away.md) | a box threw away its link to a ledger on a second volume that was away for a moment |
| [listing-lacks-a-seen-name](listing-lacks-a-seen-name.md) | the Go client's listing lacked a name that the client had seen, and was not marked |
| [loan-falls-back-across-a-release](loan-falls-back-across-a-release.md) | a box that had been lent a name served a released version of it in a cut |
| [loan-forgotten-in-a-cut](loan-forgotten-in-a-cut.md) | a box that was cut off again went back from the version that it had been lent |
| [longer-cookies-lock-out-behind-nginx](longer-cookies-lock-out-behind-nginx.md) | 100 private names at once shut a browser out, where 135 had not |
| [lost-cookie-never-ends](lost-cookie-never-ends.md) | a client that saw a given-up version was refused some listings for good |
| [lost-staged-version-cannot-be-released](lost-staged-version-cannot-be-released.md) | `fsck` named a lost deployed file by a number that `rm --version` denied |
| [lot-cut-short](lot-cut-short.md) | among nearly full boxes, a disputed version stayed on four |
| [lowered-limit-is-not-reached](lowered-limit-is-not-reached.md) | a box stayed over a `--disk-mb` that had been lowered |
| [making-way-drops-another-tokens-newest](making-way-drops-another-tokens-newest.md) | writes that sent no body dropped another token's whole ones |
| [minority-leaves-last-copies-single](minority-leaves-last-copies-single.md) | when most sites were gone for good, disks that were half full never took a second copy |
| [moved-rewrite-strands-the-clients](moved-rewrite-strands-the-clients.md) | a client that read a path through a rewrite is refused it when the rule points at an older object |
| [names-in-doubt-overrun-the-disk-limit](names-in-doubt-overrun-the-disk-limit.md) | the names beside files in doubt took a box a third beyond `--disk-mb` |
| [new-disk-forgets-a-lent-deletion](new-disk-forgets-a-lent-deletion.md) | on an empty or old disk, a box served what it had been lent the deletion of |
| [new-epochs-version-is-denied](new-epochs-version-is-denied.md) | after a forced recovery, a box said that an acknowledged version did not exist |
| [new-leader-expires-early](new-leader-expires-early.md) | a name that was published just after an election expired up to a second early |
| [observer-locks-the-admin-port](observer-locks-the-admin-port.md) | an observer's unread answers shut admins out of the admin port |
| [old-disk-forgets-an-old-builds-head](old-disk-forgets-an-old-builds-head.md) | a sole voter's old disk led, though boxes of an older build had shown it a later head |
| [old-disk-never-polls-old-builds](old-disk-never-polls-old-builds.md) | a sole voter's old disk led on one upgraded box's word, with later heads in reach |
| [old-page-gets-the-new-headers](old-page-gets-the-new-headers.md) | in a cut, an old release's page is sent with the next release's headers |
| [old-sponsor-admits-a-used-named-token](old-sponsor-admits-a-used-named-token.md) | after a recovery, a used token for one name admitted another machine through a box of an earlier build |
| [one-slow-disk-blocks-election](one-slow-disk-blocks-election.md) | a voter with a fast disk never waited for the slow vote that it needed |
| [operator-words-untrue](operator-words-untrue.md) | four small things that the operator was told were untrue |
| [opinion-too-blunt](opinion-too-blunt.md) | a trusted box's opinion had reads refused that should have been served |
| [origin-304-keeps-the-old-headers](origin-304-keeps-the-old-headers.md) | headers that an origin changed never reached readers |
| [origin-conditions-miss-what-made-way](origin-conditions-miss-what-made-way.md) | `If-None-Match: *` replaced an origin's file |
| [origin-conditions-trust-a-stale-copy](origin-conditions-trust-a-stale-copy.md) | `If-Match` succeeded against a purged copy |
| [origin-date-validator](origin-date-validator.md) | an origin's date confirmed old bytes for ever, even after a purge |
| [origin-ignores-prefer-wait](origin-ignores-prefer-wait.md) | in a bucket with an origin, a read that asked to wait was refused at once in a cut |
| [origin-private-with-a-semicolon-is-shared](origin-private-with-a-semicolon-is-shared.md) | an origin's `private; max-age=0` was given to everybody |
| [origin-redirect-drops-the-link](origin-redirect-drops-the-link.md) | an origin's redirect within a private bucket lost the reader's signature |
| [origin-redirect-unmarked](origin-redirect-unmarked.md) | an origin's redirect carried no stale mark |
| [origins-add-up](origins-add-up.md) | readers could fill the whole floor through ten buckets with origins |
| [origins-add-up-at-once](origins-add-up-at-once.md) | fetches that came at the same moment all saw the floor's room as free |
| [overlapping-uploads-take-the-ledgers-room](overlapping-uploads-take-the-ledgers-room.md) | on a small file system, two uploads were given the same room |
| [parallel-curl-goes-backwards](parallel-curl-goes-backwards.md) | `curl -Z` with a well-used cookie file went backwards |
| [parked-write-lands-after-a-later-one](parked-write-lands-after-a-later-one.md) | an unanswered write replaced its client's later, confirmed one |
| [parked-writes-deadlock-and-are-dropped](parked-writes-deadlock-and-are-dropped.md) | later writes held the memory that the earlier ones needed |
| [paused-box-misses-a-purge](paused-box-misses-a-purge.md) | a box that had been paused or restarted served purged bytes as current |
| [paused-leader-old-date](paused-leader-old-date.md) | a leader that had stood still set every box's date back |
| [power-cut-ends-demand-copies](power-cut-ends-demand-copies.md) | after a power cut, released files took all the free room, and no demand copy was made for 30 days |
| [private-304-is-forgotten](private-304-is-forgotten.md) | an object that its origin had made private was still served, if the origin then failed |
| [private-folders-fill-the-cookie](private-folders-fill-the-cookie.md) | after 25 new private names, a cut-off box refused a client the names that had not changed |
| [publisher-collapse](publisher-collapse.md) | among 4,000 boxes, a publisher that fell behind never caught up |
| [purge-and-token-create-believe-any-server](purge-and-token-create-believe-any-server.md) | three commands succeeded against a server that was no box |
| [purge-on-full-disks-never-ends](purge-on-full-disks-never-ends.md) | with no room for a second copy, a purged object that had not changed stayed stale |
| [put-misses-a-quiet-change](put-misses-a-quiet-change.md) | `put` missed a change that altered neither its file's size nor its time |
| [put-publishes-part-of-a-growing-file](put-publishes-part-of-a-growing-file.md) | `put` saved the first part of a file that was still being written |
| [put-trusts-a-files-size](put-trusts-a-files-size.md) | `put` saved bytes that its file never had |
| [queue-brings-old-version](queue-brings-old-version.md) | a burst of reads on a slow uplink got old versions, with no fault |
| [race-detector-crash](race-detector-crash.md) | Go's race detector now and then ends a package's tests |
| [read-only-disks-stop-publishing](read-only-disks-stop-publishing.md) | publishes were refused though three sound boxes had room |
| [recover-look-changes-the-format](recover-look-changes-the-format.md) | `tidewater recover` without `--force` relabelled an older release's disk |
| [recovered-sole-voter-waits-for-an-upgrade](recovered-sole-voter-waits-for-an-upgrade.md) | the only trusted box had no leader after its upgrade |
| [recovery-fills-the-disks-of-a-stream](recovery-fills-the-disks-of-a-stream.md) | after a recovery a stream's expired segments were set aside, and publishes were refused |
| [recovery-forgets-a-join-tokens-uses](recovery-forgets-a-join-tokens-uses.md) | a join token that was used up admitted another box after a forced recovery |
| [recovery-gives-a-number-twice](recovery-gives-a-number-twice.md) | a recovery on a deposed leader gave acknowledged numbers to other bytes |
| [recovery-keeps-running-a-given-up-service](recovery-keeps-running-a-given-up-service.md) | a box went on running a version of a service that its ledger no longer had |
| [recovery-leaves-a-floor-shut](recovery-leaves-a-floor-shut.md) | a box whose drain a recovery gave up took no copies, and looked healthy |
| [recovery-strands-a-newcomer](recovery-strands-a-newcomer.md) | a box whose join a recovery gave up stayed out of the roster |
| [refill-starves-its-own-mending](refill-starves-its-own-mending.md) | a box that was refilling did not mend its own corrupt copies |
| [refill-times-out-and-starts-again](refill-times-out-and-starts-again.md) | copies on a thin link ran out of time, and their bytes were thrown away |
| [refused-write-lands-after-a-later-one](refused-write-lands-after-a-later-one.md) | a write that had got 503 undid later, confirmed ones at the same box |
| [release-believes-any-server](release-believes-any-server.md) | `rm --version` succeeded on any server's 204 |
| [release-that-no-keeper-remembers-is-held-once](release-that-no-keeper-remembers-is-held-once.md) | a file is not copied again if nobody can say that a rule released it |
| [released-files-outlive-a-remount](released-files-outlive-a-remount.md) | a file that was released while its volume was away stayed on it |
| [released-files-push-out-a-lost-publish](released-files-push-out-a-lost-publish.md) | after a restore, files that a rule had rightly released pushed acknowledged publishes out of `in-doubt/` |
| [remount-condemns-intact-copies](remount-condemns-intact-copies.md) | a box whose volume was away for a moment took every copy on it for corrupt, for good |
| [remount-drops-files-in-doubt](remount-drops-files-in-doubt.md) | while its volume was away, a box deleted or forgot the files that it kept in doubt |
| [removed-floor-folder-is-never-made-again](removed-floor-folder-is-never-made-again.md) | a box whose `floor/` was removed under it took no copy until a restart |
| [renumbered-copies-stay-set-aside](renumbered-copies-stay-set-aside.md) | copies of a version that a recovery had renumbered were set aside again and again |
| [reopened-browser-has-no-visit](reopened-browser-has-no-visit.md) | a browser that had been closed went backwards after a burst through a proxy |
| [repair-deadline-flakes](repair-deadline-flakes.md) | a repair after two deaths sometimes took just over its 60 s |
| [rerouted-stand-in-refused-in-a-cut](rerouted-stand-in-refused-in-a-cut.md) | in a cut, the Go client was refused the stand-in that it had last read |
| [restart-hides-an-old-disk](restart-hides-an-old-disk.md) | a voter forgot that its disk was old, and an acknowledged record was lost |
| [restore-from-before-the-upgrade-deletes-files](restore-from-before-the-upgrade-deletes-files.md) | upgraded holders deleted what voters that were put back to `903b918` had lost |
| [restore-in-mid-upgrade-deletes-files](restore-in-mid-upgrade-deletes-files.md) | holders with no tenure deleted what restored voters with none had lost |
| [restored-voters-never-get-a-leader](restored-voters-never-get-a-leader.md) | restored voters caught up from ordinary boxes, and then never had a leader |
| [resume-poisons-the-client](resume-poisons-the-client.md) | a resume at a cut-off box left the Go client asking for a version that doesn't exist |
| [retention-outruns-its-lifting](retention-outruns-its-lifting.md) | versions were released after `retain --off` had been acknowledged |
| [revoke-after-a-recovery-leaves-join-token](revoke-after-a-recovery-leaves-join-token.md) | revoking a box whose join was given up did not end its join token |
| [revoke-counts-a-rotten-copy](revoke-counts-a-rotten-copy.md) | `revoke` took a last intact copy, and the loss was never shown |
| [revoke-counts-an-unread-copy](revoke-counts-an-unread-copy.md) | `revoke` took a last intact copy, when the holder that had vouched died during the reading |
| [revoke-overlooks-last-copies](revoke-overlooks-last-copies.md) | `revoke` missed a last copy that had no name, or whose two fellows had both rotted |
| [revoke-reads-nothing-if-all-holders-are-silent](revoke-reads-nothing-if-all-holders-are-silent.md) | `revoke` shut out a box that was only switched off, and had a last copy |
| [revoke-refuses-after-a-restart](revoke-refuses-after-a-restart.md) | a long revocation was refused for last copies that were none |
| [revoke-takes-a-box-that-is-catching-up](revoke-takes-a-box-that-is-catching-up.md) | `revoke` gave no warning of last copies on a box that was fetching its ledger |
| [revoke-takes-an-unreadable-last-copy](revoke-takes-an-unreadable-last-copy.md) | `revoke` gave no warning of last copies that had been unreadable a moment before |
| [revoke-takes-released-versions-for-last-copies](revoke-takes-released-versions-for-last-copies.md) | `revoke` refused a dead box for last copies of versions that had just been released |
| [revoke-trusts-a-deleted-copy](revoke-trusts-a-deleted-copy.md) | a holder that was unsure of its copy let `revoke` take another's last one |
| [revoked-half-joined-box-gets-its-grant](revoked-half-joined-box-gets-its-grant.md) | a voter with no leader gave the network's keys again to a box that had been revoked |
| [revoked-keys-orders-are-proposed-again](revoked-keys-orders-are-proposed-again.md) | a revoked key's orders went to a new leader, and undid the administrator's |
| [revoked-keys-queued-orders-undo-a-later-one](revoked-keys-queued-orders-undo-a-later-one.md) | a revoked key's waiting orders landed on top of the administrator's |
| [revoked-token-drains-a-box](revoked-token-drains-a-box.md) | a token that had been revoked drained a voter that was starting on an empty disk |
| [revokes-at-once-lose-versions](revokes-at-once-lose-versions.md) | three revocations at once took every copy of some versions, with no warning |
| [revoking-a-silent-box-misses-its-orphans](revoking-a-silent-box-misses-its-orphans.md) | `revoke` can't count files that no other box has heard of |
| [rewrite-hides-a-deletion](rewrite-hides-a-deletion.md) | a deleted file and its stand-in had one number, and the clients joined halves of the two |
| [rewrite-to-an-immutable-file-outlives-its-release](rewrite-to-an-immutable-file-outlives-its-release.md) | a browser kept an old release's script at a path that a rule led elsewhere |
| [rival-ledger-says-404](rival-ledger-says-404.md) | a box of a second recovered ledger denied a name that its client had seen in the first |
| [rollback-after-upgrade-does-nothing](rollback-after-upgrade-does-nothing.md) | `rollback` succeeded and changed nothing, if an earlier build's last deploy was a repeat |
| [rollback-leaves-a-header](rollback-leaves-a-header.md) | a header that a rollback took away stayed in browsers, on pages that were of no release |
| [runaway-test-flake](runaway-test-flake.md) | a test of a service's memory limit failed on a starved machine |
| [s3-404s-and-listings-are-cached](s3-404s-and-listings-are-cached.md) | a cache kept the S3 port's 404s and listings |
| [s3-cached-picture-is-kept-from-scripts](s3-cached-picture-is-kept-from-scripts.md) | a page could not fetch a picture from the S3 port once it had shown it |
| [s3-copy-cut-for-what-made-way](s3-copy-cut-for-what-made-way.md) | `aws s3 sync` copied only the start of a source that had made way and grown |
| [s3-copy-elsewhere-takes-stale-headers](s3-copy-elsewhere-takes-stale-headers.md) | a copy got the new bytes with the old version's headers |
| [s3-copy-in-parts](s3-copy-in-parts.md) | a copy in parts published halves of two versions, or undid a write |
| [s3-copy-truncated-after-cut](s3-copy-truncated-after-cut.md) | `aws s3 mv` published the start of an object, and deleted the source |
| [s3-date-hides-a-version](s3-date-hides-a-version.md) | If-Modified-Since got 304 for an object that had changed |
| [s3-date-hides-behind-a-kept-version](s3-date-hides-behind-a-kept-version.md) | a released version's date passed for the newest's, if another was kept between them |
| [s3-download-refused-after-a-finished-read](s3-download-refused-after-a-finished-read.md) | with no fault, a read that had ended well held back the next version's download |
| [s3-finished-download-hides-a-head](s3-finished-download-hides-a-head.md) | `aws s3 cp` exited 0 with a file of two versions, after another worker's download |
| [s3-head-by-another-library-splices](s3-head-by-another-library-splices.md) | a download was spliced if its `HEAD` and its parts came from different libraries |
| [s3-last-part-of-another-size](s3-last-part-of-another-size.md) | a download over S3 ended where the version before had, and nothing failed |
| [s3-listing-spins-for-ever](s3-listing-spins-for-ever.md) | a listing after a key and a zero byte never answered, and took a core |
| [s3-lists-another-key](s3-lists-another-key.md) | an S3 listing showed one key as another |
| [s3-player-refused-after-a-sync](s3-player-refused-after-a-sync.md) | with no fault, a player was refused a new version for a minute |
| [s3-recursive-move-truncated](s3-recursive-move-truncated.md) | `aws s3 mv --recursive` published the start of an object, and deleted the source |
| [s3-restart-and-longer-version-splices](s3-restart-and-longer-version-splices.md) | a download in parts was spliced across a box's restart |
| [s3-resumed-download-spliced](s3-resumed-download-spliced.md) | `rclone copy` resumed a broken transfer from another version |
| [s3-retried-get-spliced](s3-retried-get-spliced.md) | `aws s3 cp` wrote an older, shorter version over the start of a newer one |
| [s3-second-head-hides-the-first](s3-second-head-hides-the-first.md) | a download got the new version's parts, cut for the old one's size |
| [s3-splice-guard-forgotten](s3-splice-guard-forgotten.md) | a heal still spliced a download, after a second `HEAD`, after a restart, or in small parts |
| [s3-start-after-is-refused](s3-start-after-is-refused.md) | an S3 listing was refused for a U+FFFF in its own marker |
| [s3-sync-misses-a-change-during-the-upload](s3-sync-misses-a-change-during-the-upload.md) | `aws s3 sync` never sent a file that had changed during its last upload |
| [s3-sync-spliced-by-a-cut](s3-sync-spliced-by-a-cut.md) | `aws s3 sync` exited 0 with a file of two versions when a cut began |
| [s3-sync-spliced-by-a-publish](s3-sync-spliced-by-a-publish.md) | `aws s3 sync` exited 0 with a file of two versions, with no fault |
| [s3cmd-sees-every-bucket-as-empty](s3cmd-sees-every-bucket-as-empty.md) | s3cmd found no objects in any listing |
| [scout-has-no-catalogue](scout-has-no-catalogue.md) | a read whose fetch was 2 s late could crash its box |
| [scrub-reads-the-cache](scrub-reads-the-cache.md) | a copy that stayed in memory was never checked on its medium |
| [seated-old-disks-pass-as-good](seated-old-disks-pass-as-good.md) | two old disks counted as good once seated, and an acknowledged record was lost |
| [service-cache-control-empty](service-cache-control-empty.md) | a service's empty Cache-Control lines left its answer with no directive |
| [service-cache-control-lines](service-cache-control-lines.md) | a service's second Cache-Control line was dropped |
| [service-folder-is-asked-of-the-origin](service-folder-is-asked-of-the-origin.md) | an origin's page hid a service's folder |
| [service-head-passes-a-bad-length](service-head-passes-a-bad-length.md) | a service's malformed length was passed on in answer to a HEAD |
| [service-head-says-empty](service-head-says-empty.md) | a HEAD of a service said that the answer was empty |
| [service-ignores-a-purge](service-ignores-a-purge.md) | a service went on reading an origin's old bytes, unmarked |
| [service-listing-fails-silently](service-listing-fails-silently.md) | a service that had listed much was told that folders don't exist, and its caller got 200 |
| [service-lists-what-it-cannot-open](service-lists-what-it-cannot-open.md) | a service was shown folders that it could not open, and took two files of a release for one |
| [service-log-flake](service-log-flake.md) | a test of a service's log failed on a starved machine |
| [service-loses-what-made-way](service-loses-what-made-way.md) | to a service, a fetched file that had made way was missing |
| [service-shares-release-number](service-shares-release-number.md) | one call of a browser's .wasm file made every service of its deploy answer 404 |
| [set-aside-charged-wrongly](set-aside-charged-wrongly.md) | a file that was set aside kept the charge that a sick disk gave it at the start |
| [settled-misses-a-late-moves-loss](settled-misses-a-late-moves-loss.md) | the outside check's new rule was less strict than the one that it replaced |
| [settled-passes-a-deployed-files-fourth-copy](settled-passes-a-deployed-files-fourth-copy.md) | the outside check did not count a deployed file's copies at the end |
| [shared-connection-tells-of-a-private-name](shared-connection-tells-of-a-private-name.md) | a browser's cookie could be given the hash and version of a private name that another had read |
| [shared-position-goes-backwards-in-an-upgrade](shared-position-goes-backwards-in-an-upgrade.md) | during an upgrade, curl could go backwards at a box of the earlier build |
| [shared-start-flake](shared-start-flake.md) | a test of how a start is shared among lanes failed now and then |
| [short-deadlines-burn-connections](short-deadlines-burn-connections.md) | with no fault, every second Go read over HTTPS missed a tight deadline |
| [site-at-the-boxes-domain-learns-boxes](site-at-the-boxes-domain-learns-boxes.md) | a site whose new host name was just above the boxes' names still lost its clients to another bucket |
| [site-client-learns-boxes-early-in-a-cut](site-client-learns-boxes-early-in-a-cut.md) | in a cut's first seconds, a box still told clients that a new host name was no site's |
| [site-client-learns-boxes-in-a-cut](site-client-learns-boxes-in-a-cut.md) | a client at a site's new host name failed over to URLs where its paths were another bucket's |
| [slow-disks-stop-the-ledger](slow-disks-stop-the-ledger.md) | the cure for a hung disk stopped a ledger whose disks were only slow |
| [slow-module-keeps-a-compiler](slow-module-keeps-a-compiler.md) | two modules that were slow to fetch kept every other service from starting |
| [slow-origin-stops-a-service](slow-origin-stops-a-service.md) | a service that opened a few files from a slow origin got 504 |
| [slow-refill-holds-up-every-repair](slow-refill-holds-up-every-repair.md) | one box on a thin link took all of its co-holders' turns |
| [slow-snapshots](slow-snapshots.md) | a snapshot stalled on a thin link, or at the will of its source |
| [slow-text-upload-stalls-origin-reads](slow-text-upload-stalls-origin-reads.md) | one slow upload of large text held up the readers of another bucket's origin |
| [slow-upload-on-an-early-connection-is-refused](slow-upload-on-an-early-connection-is-refused.md) | a slow upload got 503 for a write that was sent before it |
| [slow-uploads-hold-up-short-ones](slow-uploads-hold-up-short-ones.md) | a publish of 100 bytes waited 74 s behind its token's slow uploads |
| [small-read-buried-in-the-queue](small-read-buried-in-the-queue.md) | a flood of large reads had a smaller one refused, if that was already waiting |
| [small-side-shows-versions-as-lost](small-side-shows-versions-as-lost.md) | a side of a cut reported the other side's versions as lost |
| [snapshot-saved-under-the-mount](snapshot-saved-under-the-mount.md) | with its volume away, a box took a snapshot, its pages and S3 parts into the folder underneath |
| [spent-budget-refuses-a-lone-publish](spent-budget-refuses-a-lone-publish.md) | a burst in a cut cost a later publish its stand-ins |
| [staged-abort-commits](staged-abort-commits.md) | the abort of a staged upload committed it |
| [stale-deletion-taken-as-final](stale-deletion-taken-as-final.md) | the word of a box that was cut off was taken as final, or lost its mark |
| [stalled-upload-refused](stalled-upload-refused.md) | an upload that paused for 45 to 60 s was read to its end, and then refused |
| [stand-ins-take-the-last-copies-room](stand-ins-take-the-last-copies-room.md) | third copies used up the room that was kept for last ones |
| [status-clean-after-a-new-disk](status-clean-after-a-new-disk.md) | `status` and `fsck` found nothing wrong with a box that had just lost all its copies |
| [status-forecast-ignores-blocks](status-forecast-ignores-blocks.md) | `status` gave full disks half a day |
| [stolen-box-test-hears-the-leader](stolen-box-test-hears-the-leader.md) | a test of a forged ledger failed when its victim was never shown the forgery |
| [stream-evicts-what-a-lifted-rule-released](stream-evicts-what-a-lifted-rule-released.md) | a stream's expired segments pushed another bucket's files out of doubt |
| [suspended-signer-played-back](suspended-signer-played-back.md) | what a trusted box signed before a suspension passed for news after it |
| [thief-says-released](thief-says-released.md) | a stolen box made its site-mate refuse its own old copies in a cut, by saying that a newer one was released |
| [thief-stalls-repair](thief-stalls-repair.md) | a stolen box could slow a repair eightfold, keep a drain from ever finishing, and block a rescue |
| [thieves-steer-a-stand-in](thieves-steer-a-stand-in.md) | a stolen holder could work out which accomplice honest holders would choose |
| [thin-burst-outlasts-its-reads](thin-burst-outlasts-its-reads.md) | a burst that needed 19 s of a thin uplink had reads refused after 30 s |
| [thin-source-refill-never-ends](thin-source-refill-never-ends.md) | stand-ins crowd a source's thin link, and a refill's last versions stay at two copies |
| [tls-handshake-takes-memory](tls-handshake-takes-memory.md) | a stranger's TLS handshakes took a box to 830 MB |
| [tls13-ticket-drops-an-unawaited-write](tls13-ticket-drops-an-unawaited-write.md) | under TLS 1.3, a client that sent a whole write and closed lost it |
| [two-slow-texts-each-keep-a-part](two-slow-texts-each-keep-a-part.md) | two slow uploads of large text wait for each other, and one loses its variants |
| [two-text-uploads-wait-for-each-other](two-text-uploads-wait-for-each-other.md) | two large uploads of text stalled for 30 s, and one lost its variants |
| [unbegun-stream-stalls-a-connections-uploads](unbegun-stream-stalls-a-connections-uploads.md) | one HTTP/2 stream that reached no handler held up every later upload |
| [undated-restore-deletes-a-publish](undated-restore-deletes-a-publish.md) | a restore that skipped unchanged files and kept no dates went unnoticed |
| [undo-over-an-origins-file-leaves-404](undo-over-an-origins-file-leaves-404.md) | an undo succeeds, and the origin's file stays hidden |
| [undone-file-outlasts-its-erasure-by-number](undone-file-outlasts-its-erasure-by-number.md) | after an S3 undo, `rm --version` erases one of a file's two numbers |
| [unknown-host-name-ignores-what-was-seen](unknown-host-name-ignores-what-was-seen.md) | a box that had not heard of a host name ignored what a client had seen there |
| [unmounted-full-box-deletes-its-copies](unmounted-full-box-deletes-its-copies.md) | a nearly full box deleted intact floor copies while its volume was out of place |
| [unmounted-volume-takes-publishes](unmounted-volume-takes-publishes.md) | a box saved copies in a bare mount point, where the volume's return hid them |
| [unread-listings-lock-the-s3-port](unread-listings-lock-the-s3-port.md) | one key's unread listings locked everyone out of the S3 port |
| [unreadable-file-uncharged](unreadable-file-uncharged.md) | a box that started with unreadable floor files went past its disk's budget |
| [unreadable-floor-evicts-files-in-doubt](unreadable-floor-evicts-files-in-doubt.md) | a box that could not read a few sizes deleted all its files in doubt |
| [upgrade-expiry-tears-a-release](upgrade-expiry-tears-a-release.md) | after an upgrade, an expiry that the earlier build had set deleted a release's unchanged files early |
| [upgrade-gives-a-recoverys-files-to-demand](upgrade-gives-a-recoverys-files-to-demand.md) | after an upgrade, files that an earlier forced recovery had put in doubt were deleted for demand copies |
| [upgrade-renews-a-lease](upgrade-renews-a-lease.md) | in the middle of an upgrade, a cut-off site served an old version unmarked for ever |
| [upgrade-revoke-leaves-join-token](upgrade-revoke-leaves-join-token.md) | revoking a box that had joined before the upgrade did not end its join token |
| [upgrade-splits-lineages](upgrade-splits-lineages.md) | a death during an upgrade left versions on four boxes, or copied and deleted for ever |
| [upgrade-splits-origin-buckets](upgrade-splits-origin-buckets.md) | boxes of two builds evicted different objects of an origin |
| [upgrade-splits-the-roster](upgrade-splits-the-roster.md) | a join token that was ended during an upgrade gave two rosters, for good |
| [upgrade-splits-the-rover](upgrade-splits-the-rover.md) | after a rolling upgrade, a version's holders disagreed on which of them was the rover |
| [upgraded-files-have-no-tenure](upgraded-files-have-no-tenure.md) | after an upgrade and a restore, an acknowledged upload could be taken for a failed one |
| [vanished-file-condemned-for-good](vanished-file-condemned-for-good.md) | a floor file that was out of sight for a moment never counted again |
| [variants-outgrow-the-quota](variants-outgrow-the-quota.md) | a bucket could take nearly three times its quota |
| [watch-behind-nginx-gives-others-wrong-bytes](watch-behind-nginx-gives-others-wrong-bytes.md) | behind nginx, one client's watch was answered to another's read |
| [watch-misses-a-new-index](watch-misses-a-new-index.md) | a watch of a folder's path stayed on the old index document |
| [watch-of-a-missing-name-spins](watch-of-a-missing-name-spins.md) | at a deployed site, a watch of a missing name made 20 requests a second |
| [wiped-snapshot-maker](wiped-snapshot-maker.md) | a box that had made the snapshot on offer could not refill its own disk |
| [worker-outlives-its-box](worker-outlives-its-box.md) | a worker that was starting went on writing after the services had stopped |
| [write-behind-a-download-replaces-a-later-one](write-behind-a-download-replaces-a-later-one.md) | a write that lay behind a read replaced a later, confirmed one |
| [write-from-before-a-restart-undoes-a-later-one](write-from-before-a-restart-undoes-a-later-one.md) | a dead process's deletion undid a later, confirmed publish at the same box |
| [write-stays-at-a-box-with-a-bad-certificate](write-stays-at-a-box-with-a-bad-certificate.md) | one box's bad certificate stopped a client's writes |
| [writers-of-one-name-queue-one-by-one](writers-of-one-name-queue-one-by-one.md) | each rival waited for the gate's whole line in turn |
