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

**Open.** Three narrower ones.

- A client that keeps only one cookie is not told of the recovery's name, and passes between two ledgers of one epoch. Nor is any client told of a fork with no recovery, as when all voters are put back
  from a backup. The first would fit after the dot, but then earlier builds could read no such client's cookie after a recovery. The second needs a cookie for every election. Neither was built.
- By reading, a client with requests in flight to both ledgers at once may have the recovery's cookie ended before its last answer from that ledger comes.
- A listing lacks a subfolder that its client knows only from reading a name below it. A cookie has a hash of the name's own folder, and none of those above. So the only safe rule refuses that
  client every listing, and every file that a service looks for in vain, in any bucket, [for good](lost-cookie-never-ends.md). The name itself is refused.

**Test.** `lost_test.go` in `internal/auth/session`, `TestNorDoesItWhenARecoveryHasGivenAVersionUp` and `TestAListingDoesNotLoseASubfolderToARecovery` in `internal/service`, and
`TestAClientThatSawAGivenUpReleaseIsNotRedirectedByAnEarlierOne` in `internal/frontend/web`, which fail without their fixes. On real boxes the client of the first check now gets 503 until the name is published again;
the later three were tried only in these tests. `TestKnownIssueNorDoesThatOfAClientThatKeepsOnlyOne` and `TestKnownIssueNorOneThatItsClientKnowsOnlyByANameBelowIt` are expected to fail.

**Cost.** One more cookie for a client that has lost something, and a field in a forwarded call. After a recovery every client has one more of about 50 bytes, and every read scans its cookies.
A cookie with a dot may have 1,800 bytes, and a box of an earlier build takes it for damaged, and so for empty. Each subfolder that a service lists takes a name's room in the cookie.

**Attack.** An independent tester ran four kinds of jar, two of which keep one cookie, through real recoveries, and each was refused a lost page,
deletion and release after reading 400 other names. But at a site with a fallback a given-up page got the fallback, once the client had read on or the
fallback was published again. And between two ledgers of one epoch, a name that only the other had got 404; listings were not tried.
