# A late box that gets no excerpt serves what has been closed

**Found** by [an independent check](../audits/late-boxes.md), on real boxes.

## How it showed
A venue missed 5 MB of the log, in which a bucket was made private, a signer revoked, a host name moved, a name deleted and a version erased. It healed at 0.5 Mbit/s.
From 11 s later it served those, to anyone, in three ways:

| scene | cause |
| --- | --- |
| In mid-upgrade, whichever build the venue had. The last release alone refused all but the reads by number. | The builds shared no question, and a read that nothing answers is served after 9 s. |
| It had refused one URL of a bucket, and was cut off again. It served the other URLs, and that file by number. | An excerpt held only for its own request. |
| 300 readers asked for made-up names. | They took all 16 places for questions. |

## The first fix
- Both builds use the older one's question (`consult/upgrade.go`). This build signs a digest that matches nothing, which the older takes for a change. And it takes any signed digest as proof that a trusted box is ahead and in reach.
- What any excerpt shows of a bucket, a host name or a token is remembered (`consult/shown.go`). It only refuses, with 503, so no answer mixes two positions. A good link is still served.
- A read that has had no excerpt for 2 s asks for its bucket's settings alone, in four places that are kept for that. It does so only for a name or a host name that the box has.

**Tests:** `TestInMidUpgradeALateBoxWithNoExcerptKnowsWhetherATrustedBoxIsInReach`, `TestALateBoxThatAnOlderBuildCannotTellRefusesUntilItIsCutOff`,
`TestWhatOneExcerptHasShownToBeClosedIsServedByNoURLInASecondCut` and `TestACrowdOfOtherNamesDoesNotMakeALateBoxServeWhatHasBeenClosed`. None runs the older build, which was checked by hand.

**Cost.** In mid-upgrade, a box that stays over 9 s behind, below a box of the other build, refuses unchanged names too. Sparing those would have meant keeping the older build's digests and lists of host names.

## What that left
- In a crowd, a deleted name or an erased version is served after 9 s, the second with no mark and for a year. So is another bucket at a host name that the box has never had.
  To refuse every read that is crowded out would end that, and would refuse unchanged names, which promise 4 says are served.
- In a second cut, a version whose erasure only a plain read's excerpt has shown is served by its number. This was read in the code, and not run.
- What was shown is only in memory, so a restart in a second cut forgets it. Syncing the closed buckets, owners and revoked tokens, which are few, would end that.

All three, and that cost, are [mended](../what-a-box-was-told.md). The tests are in `lab/doors/told_test.go`.
