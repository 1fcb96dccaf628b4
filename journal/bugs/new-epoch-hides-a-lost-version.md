# new-epoch-hides-a-lost-version: after a forced recovery, a client that kept cookies went backwards once it had read on

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check gave a client a version that a recovery then gave up. It was refused that name at first. After 400 other names it was given the version before.
A newer release of the bucket did the same at once. A service's listing and a site's redirects never checked.

**Cause.** A cookie merges positions by taking the higher, since a box that has that has all before it. A new epoch is higher, and lacks what was given up.

**Fix.** Before a box sets any cookie, it copies the given-up positions to one of their own, which is never merged with the rest. Reads, services, their listings and redirects are bounded by it.
Two ledgers may give the same numbers to different versions, so cookies also name the tenures of their positions, by all 64 bits. What another ledger's client has seen counts as given up.

A cookie used to name only its highest position's tenure, and a box that had not reached that could not tell. It now [names up to four](../bounded-cookie.md#two-ledgers), and a box that has reached none of four refuses.
A box that catches up during a read, or is lent a record, looks again, and so does the box that runs a call.

A loan at first named only its own version's tenure, so one of a version from before the two ledgers parted showed nothing, and the borrower served it. It now names every tenure that it spans:
`TestALoanOfAnOldVersionTellsTheHistoryIDOfEveryPositionThatItSpans` in `internal/ledger`, and `TestABorrowerKnowsAnotherLedgersVersionByTheHistorySpansThatItsLoanSpans` in `internal/auth/session`.

**Test.** `lost_test.go` and `marks_test.go` in `internal/auth/session`, with `TestABoxThatHasNotReachedACookiesLatestHistorySpansGivesNoVersionOfAnotherLedger`.

**Cost.** One more cookie for a client that has lost something, and up to 130 bytes of marks. Services that list give 503 to a client that has lost a name which is never published again, until it forgets its cookies.
