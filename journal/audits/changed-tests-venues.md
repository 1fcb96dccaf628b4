# The tests that changed with venues, NAT and grouped writes

An independent check, by a model that wrote none of these changes, of whether each existing test, judge and limit is as strict as at 0bd2fc86.
It read every line of:

    git diff --diff-filter=MD 0bd2fc86 4a23e101 -- '*_test.go' lab .ci

No test was deleted, and no deadline, seed or bound on a result was loosened. The fault check and `lab/promises` were read, and not run.

## Weaker

| test | how | verdict |
| --- | --- | --- |
| `TestTheReferenceListsExactlyTheMetricsThatABoxHas` | It no longer told a gauge from a histogram. | Needless, and restored. |
| Both checks' judges, only with `-nat` | Two sites behind NAT count as parted unless a routed box reaches both. | Needed: they have no other path. |
| Five fault tests, only with `-nat` | Two have more sites, and are skipped if over half are behind NAT. Two write only through trusted boxes, and one reads copies with an observer's token. | Needed: a box behind NAT is ordinary. Three sites always stay routed, so a test of three has no NAT. |
| `lab/faults/check -packets` | It runs a network for every two cores, where it ran 24. | Left. Its boxes are less starved, but so are its links. |
| The strangers' attacks, and the flood in `lab/promises` | A small `/proc/meminfo` replaces `GOMEMLIMIT`. | Left. The collector takes less CPU from riders, and the same bound on memory is harder to keep. |
| The lab's audit of disks' use | It rests 19 times as long as it worked, where it rested 9. | Left. Each walk is cheaper, but it was not measured whether a brief excess is as likely to be seen. |
| `lab/scale` | Disks grow with the publishes, and are never sized for under ten objects a box. | Left. CI's run has the same disks. |
| `fenced`, in `lab/promises` | It excuses a rival at the same box that timed out, and not only one that hung up. | Left: the contract orders those by their connections. It now also finds a rival that began earlier and was committed later. |
| The mesh's tests in CI | The race detector sees them on one thread. They run on many without it. | Needed: [the detector crashes](../bugs/race-detector-crash.md). |

## As strict, or stricter

| test | change |
| --- | --- |
| The model of writes | It has lost its excuse for writes that commit together. A second run had an excuse for groups, and went with them. So did the test of 100 writes a second at a far box. The limit on a far box's wait among rivals is again reckoned in round trips, where with groups it was 1 s. |
| `TestAWriteWaitsOnlyForACommitOfItsName…`, `TestAShareOfNewRequestsPasses…` | Their rules changed. Each still tests both sides of its rule. |
| The ledger's tests of rival writes | They go through a box's real queue, with the same bounds. |
| Two tests of a keeper's first copy | 1 MB in place of 200 KB, so that the keeper still fetches. A new test has 200 KB. |
| `TestNothingOfCustodysIsRelayedUnlessItIsSigned` | Its one exception is now signed. |
| `TestABoxIsCheckedAndThenDrained` | Another box may now order a drain. `TestNoOrdinaryBoxCanOrderAnothersDrain` has the refusal. |
| "give --advertise" | No flag is no longer an error, so it gives `0.0.0.0`. |
| The starved box and the largest flood | They fail where they were skipped. |
| A shed read; `lab/scale`'s verdict | The first also bounds the wait, and the second also judges publishes. |
| The rest of `lab/promises` | Drains are ordered at another box, and a runaway service no longer counts as a starved machine. A breach within a group of writes is filed under a limit, and still fails the run. |
| `TestServicesThatWrite` | It needs `--public` to open a prefix that was writable, since that now stays private. |
| `lab/layers` | Pure packages may import `net/netip`, which does no I/O. |

## The tests that were said to be restored

[That table](changed-tests-doors-and-copysets.md#what-was-restored-afterwards) holds, with the differences that it admits. Thieves' odds have d1eb6364's
network, 200 trials and bound. The stolen rover's small disk does not make its test empty: with the rule on former holders taken out, it fails,
as does `TestThievesGainNothingByWhomTheyName`.

## What the reading of the product found

- **Mended.** From 3357673c, an ordinary holder told no keeper of a lost floor, so that was rebuilt only at a read or a spot check, of one version in ten seconds.
  The existing test has one version, and so passed. `TestOrdinaryHoldersTellTheTrustedHoldersOfEveryFloorThatTheyHaveLost`.
- **Open.** A stolen home learns the ticket of each dial back that it arranges. It can present that itself, and pass the bytes on. The asker then sees the hidden box
  at the thief's address, as a test of the mesh showed. If the asker is the leader, it would list that as the venue's. Only the steering of riders depends on it.

Two trials, each run once, found nothing. Eight real boxes with 5,151 versions were upgraded one by one from 1134512f under load, and one was then drained: every version
was readable and on its floor. And 500,000 DNS queries, most of them damaged, caused no panic and no answer that could not be sent.
