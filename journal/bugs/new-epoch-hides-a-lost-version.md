# new-epoch-hides-a-lost-version: after a forced recovery, a client that kept cookies went backwards once it had read on

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check gave a client a version that a recovery then gave up. It was refused that name at first. After 400 other names it was given the version before.
A newer release of the bucket did the same at once. A service's listing and a site's redirects never checked.

**Cause.** A cookie merges positions by taking the higher, since a box that has that has all before it. A new epoch is higher, and lacks what was given up.

**Fix.** Before a box sets any cookie, it copies the given-up positions to one of their own, which is never merged with the rest. Reads, services, their listings and redirects are bounded by it.

Three ways round that were left, and were mended later:

- A client that keeps only one cookie had no place for those positions. They now follow a dot in that cookie, for a client that has sent no other.
- Two recoveries into one epoch give the same numbers to different versions. A client that is shown anything of a recovered epoch now gets a cookie that names the recovery.
  A box of another treats all that the client has seen of that epoch as given up.
- A listing lacked a subfolder that had only given-up names. A listing now notes each subfolder that it shows, so the next is refused while that is missing.

Three narrower ones were mended after those:

- A client that keeps only one cookie was not told of the recovery's name, and no client was told of a fork with no recovery, as when all voters are put back from a backup.
- A client with requests in flight to both ledgers could have the recovery's cookie ended before its last answer from that ledger came.

  One change mends both. The recovery's cookie is gone, and every cookie names the tenure of its own highest position. That is spelt as two more names, so earlier builds can read it.
  A box that has another tenure there treats what that cookie has seen of the epoch as given up.
- A listing lacked a subfolder that its client knew only from reading a name below it. A cookie has no hash of the folders above a name's own. So a client that has lost a name is now refused every listing
  that does not account for it, and every file that a service looks for in vain, [until it has seen that name again](lost-cookie-never-ends.md).

Two more were mended last:

- A cookie had 18 bits of a tenure's id, so one pair of ledgers in 262,144 passed for one. It now has all 64, which is what the ledger itself goes by. The rest follows in pairs that earlier builds pass over.
  A first try, with three such pairs, had curl refused with 50 requests in flight. So their numbers carry bits too, and one or two are enough.
- A version that was lent to a box, ahead of its ledger, was marked with the tenure that the box was in. If the ledgers parted between the two positions, the other took that mark for its own.
  A loan now carries the tenure of its version, and the cookie has that. So did what a service read at a host that was ahead of the client's box, and now the host marks it.

**Open.** One way is left, and needs two ledgers that give the same numbers to different versions. A box whose ledger has not reached a cookie's tenure, or is still in it, can't tell. It has just what it would have if there
were one ledger and it were merely cut off, and is sent the same cookie. Then it owes an answer. To tell the two apart a cookie would need a mark for every tenure of which it has a position. That grows with each election,
so any cookie of a bounded size can be outlasted. Nor is a cookie checked against the tenure of a loan that its own read brings.

**Test.** `lost_test.go` and `marks_test.go` in `internal/auth/session`, `TestNorDoesItWhenARecoveryHasGivenAVersionUp`, `TestAListingDoesNotLoseASubfolderToARecovery` and `TestNorOneThatItsClientKnowsOnlyByANameBelowIt` in `internal/service`, and
`TestAClientThatSawAGivenUpReleaseIsNotRedirectedByAnEarlierOne` in `internal/frontend/web`, which fail without their fixes. On real boxes the client of the first check now gets 503 until the name is published again;
of the later six, only the one-cookie client between two recovered ledgers was tried on them, and it got 503. The test of colliding marks, which was expected to fail, is now `TestTwoLedgersWhoseIdsDifferInOneBitAreToldApart`.
`TestALentVersionIsMarkedAsOfItsLendersLedger` beside it, `TestABorrowerKnowsTheTenureOfALentVersionUntilItHasCaughtUp` in `internal/ledger` and `TestWhatAServiceReadAtAHostThatIsAheadIsMarkedAsOfTheHostsLedger` in `internal/service`
fail without the last fix. On real boxes a borrower's cookie named the lender's tenure, but two real ledgers were not tried. `TestKnownIssueABoxThatHasNotReachedACookiesTenureKnowsItForAnotherLedgers` is expected to fail.

**Cost.** One more cookie for a client that has lost something, and a field in a forwarded call. Every cookie is 24 to 36 bytes longer ([a small one by about half that](longer-cookies-lock-out-behind-nginx.md)), or lists three or four names fewer, and every read scans them.
So curl is held to one position for every name once its parts come to 2.5 KB, where it was 3. A loan has one more field. A cookie that a box of an earlier build has set has the short mark, and its loans have no tenure.
A cookie with a dot may have 1,800 bytes, and a box of the first release takes it for damaged, and so for empty. No box of an earlier build tells two ledgers apart by these cookies. Each subfolder that a service lists takes a name's room.
Services that list, in any bucket, give 503 to a client that has lost a name which is never published again, until it forgets its cookies. So they do to one that has seen another ledger.

**Attack.** An independent tester ran four kinds of jar, two of which keep one cookie, through real recoveries, and each was refused a lost page,
deletion and release after reading 400 other names. But at a site with a fallback a given-up page got the fallback, once the client had read on or the
fallback was published again. And between two ledgers of one epoch, a name that only the other had got 404; listings were not tried.

**Attack.** An independent tester later had 18 cookie files of real curl see twelve versions that a recovery gave up, and then read 600 names with 1 to 300 in flight.
None was given a version before those, though each was served other names. Eight killed leaders made no jar take its ledger for another; two real ledgers were not tried.
An independent check then made two real ledgers by forced recoveries, each with boxes of this build and of 3bf9247d. In 162 tries, with a whole jar or one cookie that had passed through either build, the other ledger refused the name.
With a box of 903b918 in each, that box told no ledgers apart, and a cookie that only it had set, or in 4 of 16 tries one that had passed through it, went backwards at the other builds too.
In one ledger with boxes of 903b918 too, and five killed leaders, none of 10,000 reads was refused or went backwards, and no cookie was taken for another ledger's. Loans and services between two ledgers were only read.
The tests of the last fix fail without it. The test of colliding marks makes the same 64 trials for more kinds of jar, so it is stricter.
