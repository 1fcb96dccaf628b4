# heal-refuses-everything: a healed site refused unchanged objects until it had the whole catalogue

**Found by** the independent reviews of `903b918`.

**Showed.** After a long cut healed at 20 Mbit/s, 42 reads of an unchanged map were refused, and a new version took 35 s to be served.

**Cause.** A box that had heard that it was behind held every read, whatever its name, and then refused it.

**Fix.** Names that have not changed are served: see [thin-link-worse-than-cut](thin-link-worse-than-cut.md). For one that has, the trusted box's opinion now
comes with a loan: the name's newest record and its variants', sealed with the asker's nonce. The read fetches by that, and is marked stale. A loan that is used is [kept](loan-forgotten-in-a-cut.md), apart from the catalogue.
A loan is made only within one history, and used only while the box's own settings, rules, tokens and recoveries are the lender's, since the frontends and the gate go by those.

**Open.** So a name still waits for the catalogue, and is refused after 9 s, if its bucket's settings or rules have changed too, or any token has and the bucket is private, or there
has been a recovery. Listings wait too, and so does every changed name once a box has [kept 32 MB of loans](loan-forgotten-in-a-cut.md): that can be moved, and not removed, since a disk is finite and a loan that is not kept lets the box go back.

That wait is now only for [what has changed](../catalogue-store.md). With no loans at all the case passes at 20 Mbit/s, and at 5 Mbit/s the new version takes 51 s.

From format 5, a quota, an expiry and `--allow-unkept` are left out of the comparison, since they bear on no read. A fix for the rest is possible, but is not small, and has not been tried.
- To use a loan under the box's own settings would give wrong answers: a bucket's bytes after it has turned private, or to a revoked token, or a new page under old rules.
- To lend the settings too, each request would need one view of them, from before its host name is looked up to its last header, and in services too. Host names and tokens are no one bucket's, and all of it must be kept on disk like any loan.
  That is a second catalogue, beneath every check of access, to spare a refusal that ends when the box has caught up.

An independent check saw two more refusals at a box that is being lent, and both are mended. A `_redirects` rule was held for 9 s, and refused to a client with a lent release's cookie:
a loan of the redirected name now vouches for the rules, though the name doesn't exist. And the first `?version=N` of a lent version got 503, since its wait ended before the question was put:
it now waits like any other read, if a box in reach has offered that position. So one that is not lent is refused after 9 s, and not 0.7 s.
`TestAClientWithALentReleaseIsRedirected` in `internal/frontend/web`, and `TestALoanOfANameThatDoesNotExistVouchesForItsBucketsSettings` and `TestTheFirstReadOfALentVersionByItsNumberIsServed` in `internal/read/delivery` show them.

**Test.** `loan_test.go` in `internal/read/delivery`, `internal/read/version` and `internal/ledger`; `TestNorDoesOneThatWasLentASecret` in `internal/auth/private`, and
`TestANewNameThatTheBoxHasBeenLentIsServedInPlaceOfItsFallback` in `internal/frontend/web`. The case passes: the new version took 4 s.
`TestKnownIssueABoxThatIsBehindIsLentANameWhoseBucketHasNewSettings` in `internal/ledger` is expected to fail. `TestABoxThatIsBehindIsLentANameWhoseBucketHasNewSettingsForWrites` passes.

**Cost.** A field in the question and two in its answer, which earlier builds ignore or drop; the box then waits as before. A trusted box signs twice for each question.
Site-mates that are behind can't share a lent version, so each fetches it over the uplink.

**Attack.** An independent tester made 23 kinds of read at two real boxes that were 7,600 entries behind: ranges, releases, compression, private links
and deletions were lent rightly, and a bucket that had turned private gave nothing away. But a loan is forgotten if the link fails again, so the box
went back to the old version and served a deleted object, marked stale, and refused its own readers' cookies. A deleted page with a fallback, a
redirect for a client with the lent release's cookie, and a first `?version=N` were refused.
Another independent tester read redirects at a real box that was being lent, and then cut off and restarted. A client with a later release's cookie was redirected if the rules were the same, and refused if not.
But where the rules had changed, a client with no cookie got the old redirect, marked stale, while the site's files were refused.

**Since.** Loans are gone, and with them the tests above. A request is [resolved by one excerpt](../one-resolution.md), under whatever settings, rules and tokens that has.
What stays open: a service's call, and a read in a bucket that has had an origin, wait if the bucket's settings have changed, since those are run by the box's own catalogue. So does whatever has changed across a recovery.
`TestKnownIssueALateBoxServesAnOriginsFileUnderNewSettings` in `internal/read/delivery` is expected to fail.

An origin's files no longer wait for a change of privacy, tokens, CORS or `--no-cookie`, since only the door goes by those: `TestALateBoxServesAnOriginsFileUnderAnExcerptsNewRightsButNotItsNewQueries`.
