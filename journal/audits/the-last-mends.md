# An independent check of the last mends

It read the product's diffs since `c1f9dc90`, as they came, and tried its suspicions on real boxes or in tests. The machine was crowded, so it judged no speed.

## What it found

| what | how it showed | outcome |
| --- | --- | --- |
| An unsigned S3 download of a large version joined two versions as a cut began. | Five real boxes, two versions of 270 MiB. Two ranges came from the newest, and after the cut eight from the older, all with 206. `c1f9dc90` answered 503 or the newest. One run each. | [Undone](../all-the-parts.md#what-was-undone). Such a range is again refused. |
| A version of 40 MiB is joined in the same way. | The same boxes, with this build and with `3984dbec`. | A known issue. To refuse those ranges would refuse players in a cut. |
| A box that could not write its pack kept its site from being whole. | `TestSiteMatesHoldThePartOfABoxThatCannotWriteItsPack` failed. One mend stood in for a box that keeps nothing, and a later one kept refused chunks in memory, so that the box seemed to keep them. | Mended. An expectation counts no chunk that the disk has refused. |
| A Go `Client`'s own writes starve its slow `Get`. | In simulated time. | [Open](../bugs/go-get-is-starved-by-its-own-puts.md). |

## What held

- The 19 earlier cases of lost data, leaks and wrong answers, once each at `bd8c1f16`, and again at `69239c75`.
- A late box on a link of 4 Mbit/s, whose origin's bucket was made private and whose signer was revoked in the cut. From 10 s after the heal it served nothing without a good link, by either port.
  With one it served the files that it had. After a purge too it answered 503, which is a known issue. One run each.
- At that box, ranges of a private large version that it had not heard of, by name and by number, and again after a restart in a second cut. One run.
- 150 random histories of 300 steps, with adoptions that rename, deploys under tight quotas, completions, erasures and elections. Every bucket's charges and every file's references matched a count made afresh,
  and a box that began from a snapshot had the same rows. `TestEveryFileIsChargedToOneBucketWhateverBecomesOfIt` keeps four of them.
- These packages of `lab/e2e`, once each: `large`, `tools`, `acme`, `upgrade`, `backup`, `gate`, `expect`, `jars`, `services`, `sites` and `buckets`.

## Only read

No fault was seen in cookies' anchors, the folder index, the wiping of packs, probation, the race for a kept copy, the places of a starved box, or pricing. Nor was one in what `3984dbec` is newly sent.
None of those was tried anew, and nothing was tried behind NAT.

A trusted box whose own certificate has a riders' name beside the publishers' was safe, and `3984dbec`'s guide did not forbid it. It now keeps the riders' certificate from being replaced, or given to a new box. The changelog says so.

## Changed tests

| test | verdict |
| --- | --- |
| `TestAGetEndsThoughItsClientKeepsHearingOfNewerVersions` | Weaker. A real watch is held back by the mend, but `Remember` also stood for a write, which is not. A second test now has that. |
| `TestALargeVersionIsNotBegunIfALaterPartIsKnownToBeBehindACut` | Its expectation had been reversed, and is restored. |
| `TestABoxThatIsLateForAnotherReasonRefusesNoneOfAFewReads`, `TestRefusalsEndWhenAFloodDwindlesThoughTheBoxStaysLate` | They had been loosened from 50 reads a second to 10. Their author then mended the product, and they have 50 again. |
| `TestTheRidersCertificateIsReplacedEverywhereWithNoRestart` | As strict, but its trusted box no longer has the riders' name, which is now refused. |
| `TestAFailedWriteCostsNoCopyIfTheDiskIsMended` | It had dropped the check that what was not written doesn't count. That is back, for expectations. |
| `TestTheBudgetShrinksToTheFileSystemAndGrowsBack` | Demand copies now have 3 s more, by design. The end is as before. |
| The test of a wiped box with slow sources in three sites | As strict about copies. It allows a twentieth more in filler. |
| The fault check's log of changes | As strict: a rotten copy counts again only once its bytes have been hashed and found whole. |

The changes to `lab/promises`, and to the fault check's thief, were not reviewed.
