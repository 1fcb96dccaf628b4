# An independent check of services that remember

A model that wrote none of the feature read it, and recorded its calls under faults. It found five flaws by reading, and no history that was not serialisable.

## Mended

Each test failed before its fix.

| flaw | now | test |
| --- | --- | --- |
| A prefix left out of a later `--writable` became public. | It stays private until a `--public` with no `--writable`. | `TestAPrefixThatIsNoLongerWritableStaysPrivate…` |
| With a rule such as `/en/* /:splat 200`, a stranger got 401 for a writable name that exists, and 404 for one that doesn't. | Both get 401. | `TestNoDoorTellsAStranger…` |
| A call that one host may have committed could get 409, 502, 504 or 507, "nothing was written", from the next. | It gets 503. | `TestACallThatOneHostMayHaveCommitted…` |
| A deploy or rollback with a file under a writable prefix undid services' writes. | It gets 409, and no release drops a writable name. To skip the file would have acknowledged a write that was not made. | `TestAReleaseNeitherReplacesNorDrops…` |
| Simultaneous `GET`s took twice as long if their answers were not shared, or varied by a header. | They wait only when a shared answer is likely. | `TestGetsDoNotWait…` |

The last is a trade-off. Without powers, a service's first crowd at a box is not merged. A service that gives both kinds of answer can still make one crowd at a new URL wait in vain.

## Serialisability

    lab/faults/check -run TestTransactionsAre -seed N

24 clients read and lengthen files, fill and list folders, remove tickets and append, with and without keys, at any box. One network's leader is paused, cut off, and given an old and an empty disk.
Two more go through storms beside the usual load. [The judge](../../lab/faults/serial) orders calls by what each saw and by the clock, and looks for a cycle.

| seed | acknowledged | refused | in doubt | violations |
| --- | --- | --- | --- | --- |
| 4669 | 5,295 | 31 | 288 | 0 |
| 31801 | 5,665 | 14 | 352 | 0 |
| 17540 | 7,857 | 14 | 239 | 0 |
| 11985 | 3,943 | 41 | 486 | 0 |

It catches twelve planted histories, and caught two broken builds: a ledger that tests no reads (188 violations), and reads that the leader doesn't confirm (a cycle through the clock).

Seed 17540 failed the older `saved` rule, for a plain publish that was released 29 ms after its acknowledgement. The audit reached the third disk after the release, and the kernel's record shows that the copy had been there.
The rule now counts a copy that came before that look and went after the release began. The same record then passes. `TestACopyThatNoLookRead…` has the cases that must still fail.

## Not covered

- Read, and not tested afresh: `/fetch`, secrets, S3 copies, signed links and origins under a writable prefix, and who may be given a reused answer.
- Calls during a rolling upgrade, forced recovery, restored backups, full disks, and publishers who race with services under faults.
