# wrong-clock-misses-a-412: a box with a wrong clock served an S3 range just after an overwrite

**Found by** `lab/promises` with seed 31006, at a box that had restarted behind a cut with its clock five hours slow.

**Cause.** The 8 s were the reader's date less the publisher's. A box with no good clock has only a lower bound on the date, and took a version that
seemed over 2 s ahead for an old one. A clock that was up to 30 s fast, or a slow commit, also closed the window early.

| option | result |
| --- | --- |
| Count a negative age as recent | Mends only that seed. |
| The ledger's elapsed time | It moves in ticks of 10 s, so ranges would be refused for up to 35 s. |
| Count from when the box heard of it | Safe, but each restart or heal refuses ranges for 8 s more. |
| **That, or from a later write whose box had the version** | Taken (`Ledger.IsRecent`). The leader dates writes. The record's own date counts only if one of those proofs is within a second of it. |

The same seed broke the first fix twice. A leader that had just restarted dated writes 7 s early, by the log's date, so it now goes by its own reading of the voters' clocks.
And the search of the log waited for a hung disk.

**Left.** A clock that is wrong by under a second or two can't be told from a slow link, and shortens the window by that much. A lent record has only its date.

**Tests.** `internal/ledger/recent_test.go`, with the leader's, the publisher's and the reader's clocks wrong in turn.
