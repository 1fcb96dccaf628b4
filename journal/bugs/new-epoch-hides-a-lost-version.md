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

**Open.** Three ways are left, and each needs two ledgers that give the same numbers to different versions.
1. A cookie has 18 bits of a tenure's id, so one pair of ledgers in 262,144 would pass for one. Any mark that is shorter than the id has some such pair. More bits would move the odds, at 10 to 22 bytes in every cookie for each 18. That has not been tried.
2. A box that has not reached a cookie's tenure, or is still in it, can't tell. It has just what it would have if there were one ledger and it were merely cut off, and is sent the same cookie. Then it owes an answer, so no fix is possible.
3. A version that was lent to a box, ahead of its ledger, is marked with the tenure that the box is in. If the ledgers part between the two positions, the other takes that mark for its own.
   A loan could carry its lender's tenure, and the answer pass that to the cookie. That has not been tried.

**Test.** `lost_test.go` and `marks_test.go` in `internal/auth/session`, `TestNorDoesItWhenARecoveryHasGivenAVersionUp`, `TestAListingDoesNotLoseASubfolderToARecovery` and `TestNorOneThatItsClientKnowsOnlyByANameBelowIt` in `internal/service`, and
`TestAClientThatSawAGivenUpReleaseIsNotRedirectedByAnEarlierOne` in `internal/frontend/web`, which fail without their fixes. On real boxes the client of the first check now gets 503 until the name is published again;
of the later six, only the one-cookie client between two recovered ledgers was tried on them, and it got 503. `TestKnownIssueTwoLedgersWhoseMarksCollideAreToldApart` is expected to fail.

**Cost.** One more cookie for a client that has lost something, and a field in a forwarded call. Every cookie is 10 to 22 bytes longer, or lists two names fewer, and every read scans them.
A cookie with a dot may have 1,800 bytes, and a box of the first release takes it for damaged, and so for empty. No box of an earlier build tells two ledgers apart by these cookies. Each subfolder that a service lists takes a name's room.
Services that list, in any bucket, give 503 to a client that has lost a name which is never published again, until it forgets its cookies. So they do to one that has seen another ledger.

**Attack.** An independent tester ran four kinds of jar, two of which keep one cookie, through real recoveries, and each was refused a lost page,
deletion and release after reading 400 other names. But at a site with a fallback a given-up page got the fallback, once the client had read on or the
fallback was published again. And between two ledgers of one epoch, a name that only the other had got 404; listings were not tried.

**Attack.** An independent tester later had 18 cookie files of real curl see twelve versions that a recovery gave up, and then read 600 names with 1 to 300 in flight.
None was given a version before those, though each was served other names. Eight killed leaders made no jar take its ledger for another; two real ledgers were not tried.
