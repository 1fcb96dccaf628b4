# Changed tests: data format 4

An independent check, by a model that wrote none of the product, compared the fault tests of `1134512f` with those that replaced them. It covered `lab/faults`, `lab/sim`,
and in `internal`: `ledger`, `custody`, `api/writes`, `auth/session` and `frontend/s3`. It read the changes to tests that remain, and the main replacements.
Deleted tests were judged by their names and their mechanisms. Only the 60 s below was tried by running it.

## Weaker

| test | what was lost |
| --- | --- |
| `TestSimpleJarsThatSendOneRequestAtATimeForgetNothingAndStaySmall` | Its bound is 2,400 bytes, and was 2,000. It has six seeds, and had one. |
| A curl with fifty requests in flight is not refused | Deleted. Such a curl must still forget nothing, but [may be refused](../../docs/reference/never-backwards.md#limits) by a box that is behind. |
| The wide import, in `intake` | It has 1,800 uploads, and had 3,000. That is the product's new limit. |
| The model of writes | It is exhaustive, has a second box, and fails without any of ten rules. But it has three puts and no deploy, where the old one had deploys among random writes. `ledger/fence_test.go` has single scenes of those. |
| The same | It excuses two writes that one box was committing at once, if one client leaves meanwhile. The promise excepts only writes for which neither client waited. [The reference](../../docs/reference/writing.md#limits) has this as a limit. |
| An only voter with no other site, in `firstbox_test.go` | Those forms are dropped, and such a voter now waits for nobody. It can have saved no version. |
| The fault check's judge, for a service's call | It excuses a 503 for a deleted file, in a fault, if the client has seen anything that the box lacks. That is [a new limit](../../docs/reference/never-backwards.md#limits), and three scenes keep the excuse to it. |
| The test that was expected to fail for [cookie-hides-old-version](../bugs/cookie-hides-old-version.md) | Deleted. That is now called a limit, and the outside check still meets it. |

## Weakened, and then restored

- `TestAnotherHistorysFilesAreAdoptedAndRepairedAndComeBackWithIt` gave the floor 3 minutes, where it had the promised 60 s. With 60 s it passed 10 times of 10, and it has that again.
- The simulation passed over all of `intents/`. It now fails on a second segment there, so a smaller leak is still unseen.
- The simulation allowed a file in `released/` for any released version. It now does only if that box missed the release.

## Changed with the promise, and as strict otherwise

| tests | verdict |
| --- | --- |
| Orders with few boxes alive (`depart_test.go`, `orders_test.go`) | A 503 is forgiven only while under three members run, and the order must still take effect. Another test demands that 503. Revoking a voter must now be followed by a commit once spares have come. |
| Voters that all leave; a leader that hands over | Three are kept, where one was. The networks are larger by as much. |
| `TestOldDisksSitOnlyWithTheBestLog` | The record is committed and unacknowledged, and must still outlast its only good holder. With no loan of the log, no publish may be taken. |
| Forks (`fork_test.go`) | They demanded stopped voters. They now demand 503 for publishes, deletions, releases and confirmations, and stale reads, at every voter and through a restart. |
| Salvage after a recovery | Gone with it. No number may be given twice, in the same cut. What was acknowledged is now on three disks, and `search_test.go` demands that a recovery finds it. |
| Files set aside or in doubt; cold starts; the trail | Gone with them. Where a test wanted a file set aside, in doubt or deleted for an absence, it now wants an orphan, which is never deleted. |
| The end of each scenario in `lab/faults`, and of each simulation | An adopted upload is allowed once, under its own name, if it is no version, and at exactly three copies. Nothing checked `in-doubt/` before. |
| The simulation, for an adopted upload whose copies it spoiled itself | Excused, rightly: it was never saved. |
| Running beside builds before `1134512f` | Deleted with that code. |
| Unanswered writes | All had to take effect. Now the last must, and the order must hold. Each kind of "does not undo" has a test on real sockets. |
| Bursts of cookies | One random test for each kind of jar, with up to 400 in flight. It must see evictions, and fails without any one rule. Chromium's bound is 8 KB, where 100 at once had 20 KB. The tighter bound for six at once, 6 KB, is gone. |
| S3's splices and stale reads | Gone with the guard. The 412 is tested at 0 s and 8 s, at an ordinary box too, and so is each read that it must spare. A stale read must now be refused, where the write after it was. The cuts of a copy's parts keep their tests. |

## Stricter

- Three tests of accomplices could only be skipped. `keep/thieves_test.go` demands three real copies in every run, and fails unless the same theft wins without keepers. The second no longer has a holder make way.
- `TestTwoOfThreeVotersElectALeaderThoughTheThirdCannotWrite` and `TestAPublishThatARestoreLostWithNoSignIsKeptForGood` were expected to fail, and must pass.
- `TestStorm` no longer allows a refused publish to be in doubt, and runs again within one boot.
- The Spin model of absence has ten weaker rules to break, and had five.
- The simulation demands an old version over a released one, and two keepers for each version.

## The judges

[The outside check](../../lab/promises/README.md) and [the fault check's judge](../../lab/faults/judge) were changed by the same check that wrote the sections above.
They are looser in three ways, each as the promises now are: only the last unanswered write must take effect, a download with no `If-Match` may join two versions, and an upload may end in `lost+found`.

## A second check

Another model, which wrote none of the product, read every change to those two judges since `1134512f`, and the tests that changed after the first check.

### The judges' excuses

| excuse | verdict |
| --- | --- |
| A service's call for a deleted file, in a fault, if its client is ahead on any name (the fault check) | **Weaker, and not in the contract.** That owes the deletion to any box that has it. The excuse is silent, and any unanswered deletion of the name, however old, brings it on. It stands, since the product does refuse. |
| Any failure of a publisher's signed read in a fault (both) | **Was weaker than the contract,** which gives only 503. Each judge now excuses only that, and has a planted 500. Three saved records got no new violation. |
| A refusal of 140 cookies | Not in the contract. It is filed under a limit, so it is still counted, and is no pass. |
| An abandoned put has 1 s after a timeout | Not in the contract. The check can't tell when its own socket closed. A put that hangs up at once has no such second. The rule is new, and leaves out deletions and HTTP/2. |
| Only the last unanswered put must take effect; a download with no `If-Match` may join versions; 412 for a bare signed range | As strict as the contract. |
| An upload may end in `lost+found` | As strict as the contract. Its floor is counted only at the end. |
| A stale or numbered answer within 10 s of a heal shows no position | Looser than before, and as strict as the contract, which goes by the publisher's box. |
| Those for a released middle version, the S3 guard, and a third voter's restart | Gone, so stricter. So are the wait for rest, 25 s for 900, and a full disk's count, which has kept files. |

The same check then changed the outside judge, and nobody else has judged this. An upload that got 507 may end in `lost+found` if there was a fault by 10 s after its answer, since the contract lets any 5xx be published.
That clears the six of seed 683736. One that got a 4xx is still a violation, though GUARANTEES allows it. Two voters after a trusted box's revocation are filed under that limit, which is no pass.

### The tests

| test | verdict |
| --- | --- |
| `TestAChangeThatIsOvertakenStillTakesEffectIfItsClientWaits`, split in `3ad69e59` | **Weaker than before,** and as strict as the contract. With no election the change must still take effect. When one leader of five dies it had to, and may now get 503: 9 of 360 did. The test would pass if all did. |
| `TestAPlaylistWaitsForTheSegmentThatWasSentBeforeIt`, in the same commit | As strict. A millisecond keeps a later segment later, now that a tie counts as earlier. |
| `TestAnOverwriteEndsTheAWSCLIsDownloadAtAnyBoxAndSplicesNothing`, in `c34ced51` | As strict. The download must fail, and a box must have sent 412. |
| `TestAPublishThatItsHoldersWithholdFromAKeeperIsNotSettledByARetry`, replaced in `fd828356` | Stricter for other boxes and for deploys. **One case is lost:** a completion repeated at the box that still has its parts. That path reads as right, but nothing tests that its first try leaves a doubt, without which it would publish twice. |
| The tests of thieves, with `eb38d2a8` | Unchanged, and one is added. |

### Abandoned HTTP/2 streams

With `cd5a4b64`, **a reset stream could undo a later write that was answered.** A connection that goes idle forgets the streams whose handlers have yet to start. The next stream to open
replaces their fence with the present one, and the late handler takes that. With one handler held for 300 ms before its first line, as on a starved box, it happened 3 times of 3.
`93b99dc7` mended it, and the same trial then passed 3 times of 3. Its own test is of the count alone, with no connection.
