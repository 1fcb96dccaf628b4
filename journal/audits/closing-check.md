# The closing check of format 6

An independent check, by one who wrote none of the product and worked from the documents. It brought [the list of promises](../../lab/promises/PROMISES.md) and
[its checker](../../lab/promises/README.md) up to date, with large versions, large releases, expectations, HTTP/3, and an upgrade from 0.3.0 (`3984dbec`).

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
| Overload | No read was shed while under 100 a second came. | A box that stays 100 ms late sheds at any rate but a trickle. A test of that went from 50 reads a second to 10. |
| Cookies | A box refused a cookie after 16 missed elections, or four if it had 60 names. | It may after 12, however many names. |
| S3, in a cut | No range of a large version came from an older one. | All may, so an unsigned download with no `If-Match` can be joined at one box. Large versions are new since 0.3.0. |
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
