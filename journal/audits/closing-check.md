# The closing check of format 6

An independent check, by one who wrote none of the product and worked from the documents. It brought [the list of promises](../../lab/promises/PROMISES.md) and
[its checker](../../lab/promises/README.md) up to date, with large versions, large releases, expectations, HTTP/3, and an upgrade from 0.3.0 (`3984dbec`).

## The verdict on c0e78658

**One promise was broken, in all three seeds that ran to their end: P43.** In a cut, 19 of 23,412 checks of a service's call found it refused, by the known bug
[`service-refuses-a-deleted-file`](../bugs/service-refuses-a-deleted-file.md). So the check did not pass. Nothing was lost, no byte was wrong, no floor was left short by a box,
no client that remembers went backwards, and no read missed its deadline. The upgrade from 0.3.0, going back, and the restore of its backup broke no rule.

**Two changes to the product came after it,** and it was not repeated: [the bounds at a starved box were taken back](../a-starved-box.md#taken-back), which restores the promise about overload below,
and a call now dials again when its new connection is retired at once.

Each seed was drawn at random and run once, two at a time on ten cores, with the disks in memory. Between them they played every episode, but `pause`, `old`, `rot` and `roll` only in the seed that was cut short.

| seed | run | reads; writes acknowledged | status | what was broken |
| --- | --- | --- | --- | --- |
| 391147 | `-size 5x2 -duration 90s -rate 200 -part-rate 6 -from` 0.3.0, `-faults kill,cut,wipe` | 128,154; 6,253 | 0 | Nothing. `restored` made 2,031 checks, `kept` 22,147 and `graceful` 29,257. |
| 679195 | `-size 6x2 -trusted 2 -nat -duration 8m -rate 300 -https -faults repaired,forgotten,lopsided,rebind,move,metered,cut,wipe` | 355,111; 16,684 | 1 | `service`, 8 |
| 684611 | `-size 6x2 -duration 8m -rate 300 -https -faults opening,stop,slow,clock,voters,churn,hang,two-old,recovery,full,surplus,theft,drain,retire,give-up` | 533,187; 21,756 | 1 | `service`, 2. `synced`, 4: see below. |
| 351726 | `-size 6x2 -duration 8m -rate 200 -part-rate 6 -https -large -faults cut,kill,pause,wipe,old,rot,roll,shifting,blackout,receipts` | 180,655; 8,523 | 2 | No verdict: see below. |
| 794557 | the same, with `-duration 5m -faults shifting,blackout,receipts,cut,wipe`, in its place | 210,119; 7,085 | 1 | `service`, 9 |

In the three whole seeds, 53,017 reads and 927 puts succeeded over HTTP/3, and 542 expected reads were served with no floor copy in reach. The last had 10 large versions
acknowledged, 4 of them by S3, 7 whole reads and 1,357 ranges of one, and 5 large releases.

**Seed 351726 ended after 365 s.** A box that the check had paused died. A stopped process can only be killed from outside. The kernel logged no lack of memory, the box logged nothing, and the killer was not found;
other tests on the machine kill by process id, and those are soon reused. The check then panicked as it tried to resume that box, since `supervise` leaves it marked as paused.
The record so far was judged. It has that death, and eight `unawaited` puts whose versions only the last listing would have shown. Seed 794557 ran with that one line mended in a copy of the check.

**`synced` failed for all four puts of under 9 KB, and none of the eight larger.** The rule looks for a sync of the floor file, and [small copies now share a log's](../three-syncs.md).
A separate trace of writes and syncs, on the same build, followed 24 puts of 1 to 7 KB. By each acknowledgement the bytes had been written to that log and synced on three boxes in two sites, and three ledgers in two sites after that.
So the rule is out of date, and will fail until it is taught that. No power was cut.

A drain of a voter, while another was dead, did not end in 75 s, and was called off. No rule covers that.

## The early runs

These shared 14 cores with other work, at a load of 50 to 480, so their deadlines say little. All are the checker's drafts, and each led to a change in it.

| seed | build | run | what was blamed |
| --- | --- | --- | --- |
| 4101 | `c1f9dc90` | the former checker, 13 episodes, HTTPS | Floor files that were no upload's (parts of multipart uploads), `quota`, `held` and `command`: see the changes below. Calls refused while a service compiled. One start took just over 10 s. |
| 4102 | `c1f9dc90` | large | No verdict: the check's queue of disk events overflowed. |
| 4103 | `c1f9dc90` | upgrade | Nothing was lost. 14 puts got 503, with the machine overloaded: 13 as if their clients had left. Calls were refused while a service compiled. |
| 4104 | `c1f9dc90` | large | 15 `saved` and 3 `floor`, all while the check saw the disks 19 to 51 s late, and so missed short-lived copies. They were not traced one by one. Many deadlines. |
| 4101 | `c1f9dc90` | `full` alone | The unknown floor files again, 56 times. Their sizes and first bytes fitted multipart uploads' halves. None has been seen since the check knows those. |
| 4106 | `ef4555d0` | large | 4 `saved`, with the check up to 60 s late and that gap only half closed. 1,078 `kept` and 1 `caught-up`: see the changes below. Many deadlines. |
| 4107 | `ef4555d0` | clocks, blackouts, a recovery, full disks | 5 puts over HTTP/3 at skewed boxes: see below. 23 by `service-refuses-a-deleted-file`. |
| 4108 | `b3ea7c70` | large | No `saved` or `floor`, though the check was 49 s late. A wiped box took 130 s to catch up with 60,000 entries. 1 `unspliced`: see below. Many deadlines. |

They also showed that a deploy sends again every file that has a holder down: 5,854 of 21,000, where 421 had changed.

## What the check can't see

[Its README](../../lab/promises/README.md#what-it-doesnt-cover) has the list. These matter most:

- A cut of power, real disks, and thin or lossy links. No run had over 12 boxes, or over about 600 reads a second.
- Versions of over 280 MiB, so not the mended reads of over 32 parts. Releases of over 21,000 files.
- HTTP/3's early data. An expectation's room and its end. Upgrades by one command, or in a cut. A backup that is made in a fault.
- Services' writes, secrets and fetches. A thief who forges messages. The one who says that there is no news could not be staged, so P51 went unchecked.
- The known issues that need a flood, a large network or 60 newer names in a cookie. They break promises, and these runs did not meet them.

## Promises that are weaker than at 3984dbec

`GUARANTEES.md` had three cases that it called beyond any system. It now has 15, some of which only have no known cure. **The 12 new ones were all rows of
0.3.0's known issues.** So the product does no worse in them, and in some it does better, but what was a broken promise is now an exception to it.

| promise | the exception |
| --- | --- |
| 1, saved | In a network with no trusted box to spare, ordinary boxes that lie can leave a record on two disks. |
| 1, saved | "A power cut takes back nothing that a box has served" is now "no record that a box has answered from". |
| 4, visible | With that: a box that served a version and kept no synced copy serves the one before in a cut. This now covers a box with no room too. |
| 4, visible | A box that is put back from images, and boots in a cut, may serve what it knew to be deleted. |
| 3, forward | A cookie jar that is too small for a burst can go backwards. |
| 6, ordered | Behind a proxy, an abandoned write can undo a later one. |
| 6, ordered | A write whose client doesn't wait can be dropped. |
| 2, exact | An S3 tool that sends no `If-Match` can join two versions. |
| 8, repaired | In a full network, a last copy may find no room for a second. |
| 9, private | A hardware clock that lost time honours expired links in a cut. |
| recovery | A restore gives up what only boxes behind NAT have, if they lack its address. |
| tools | `aws s3 sync` can skip an edit. `deploy` publishes what an unknown guard covered. |

These are weaker too, and were no known issue of 0.3.0:

| where | then | now |
| --- | --- | --- |
| Promise 4, limit 1 | A box that was far behind served the names that it had been sent. | Cut off again, it refuses them at a host name or by a rule that no excerpt covers. Upgraded meanwhile, it refuses them until an excerpt comes. |
| Promise 4, limit 2 | It served any name that a trusted box said was unchanged. After 9 s it refused only if it was told of a change. | The first is no longer said. It also refuses "as in limit 7". |
| `Prefer: wait` | A box that could not tell whether a name exists kept trying. An overloaded one held about 500 such reads. | It gives 503 within 2 s, unless the client names a least version. In an overload it holds 64. |
| Overload | No read was shed while under 100 a second came. | A box that stays 100 ms late may shed from 60 a second. |
| Cookies | A box refused a cookie after 16 missed elections, or four if it had 60 names. | It may after 12, however many names. |
| Recovery | A given-up version that a box still has "turns up" in `lost+found`. | It "may turn up". The guide to that bucket still says each, and the check holds it to that. |
| Upgrading | Reads and publishes went on. | A box that is far behind may refuse reads while formats are mixed, and they must not be mixed in a cut. |

`SECURITY.md` also admits that a stolen box can hold up a repair without end, which was a known issue, and lists what a thief can do with the new features.

Stronger are: a floor for each part of a large version, releases of any size, HTTP/3, a token's expiry, a trusted copy in mid-upgrade, and the promises for floating addresses, signed upgrades and the audit trail.

## What changed in the checker

It has six new rules, each with planted violations: `parts`, `large-release`, `expected`, `filled`, `http3` and `restored`. The older rules now judge a large version part by part,
and judge tiles and HTTP/3 like any other request. Its test of imports allows quic-go, since the standard library has no HTTP/3 client.

Nine changes make it blame less. Each followed an early run. A second reader found the first five fair, once `command` had been narrowed. The last four had none.

| rule | change | why |
| --- | --- | --- |
| `held` | In a fault, a box may refuse a patient read of a name that it may have no record of. | The documents now say so: see above. |
| `quota` | A box that is restarted with a limit below what it has must not grow, where before it had to be within that limit. | The check set the limit without counting kept copies, which a box may not delete. [It was open](judges-excuses.md) as J. |
| `exact`, `settled` | A floor file may be a part of an unfinished multipart upload. | A box with no room gives even small parts floors. |
| `command` | `get` may fail if its first box may have begun a version that its other boxes lack. | It may not go backwards. |
| `saved`, `floor` | A file that has gone before it is hashed counts as a copy for as long as it was there. | It was ignored, so a late checker missed copies. The report now says how late it was. |
| `kept`, `floor` | Of a tile's several uploads, only those that last to the end are versions. | A deploy staged files again, and then did not need them. Their version's own upload had its floor. |
| `caught-up` | The stale answers of a box that is refilling its disk don't show its position. | It may answer by excerpts, as one may after a heal. |
| `recovers`, `http3` | No client uses HTTP/3 at a box with a wrong clock. | The check skews only the process's clock, so by the kernel's stamps each datagram seemed hours old, and puts were refused as abandoned. |
| `unspliced` | A second version with the same bytes calls for no 412. | The reference says "other bytes". A deploy had sent a tile again, since it was below its floor. |

`adopted` allows a broken large upload's parts in `lost+found`, and `settled` those of an unfinished multipart one, as the documents do.

## The upgrade, and `lab/e2e/upgrade`

That package shows an upgrade under load, but on three names, with each box out of service while it is replaced, and with only two boxes going back under that load.
Its backup is made of an idle network. `lab/promises/check -from` sends the whole load to boxes as they restart, takes all but one back, and backs up under load.
