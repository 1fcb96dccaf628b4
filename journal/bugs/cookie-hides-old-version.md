# cookie-hides-old-version: in a cut, a client whose cookie is full is refused an old version that others get

**Found by** [the outside check](../audits/outside-check.md).

**Showed.** [The outside check](../audits/outside-check.md) of `b68c08a`, seed 19448: four reads got 503 behind a cut, with an older version on a floor
in reach. None of those clients had seen a newer version of that name. Each had seen about 170 names.

**Cause.** Inferred from the record and the code. A cookie lists about 60 names, and folds the rest into a position that is at or above all of them. A box
serves nothing that had been replaced by that position. Each client had seen 67 to 76 names newer than the version that was out of reach, so the fold
ruled out the one before it. Promise 3 admits this only for names that are newer than the box's last entry, and these boxes were not behind.

**A limit.** Take N names with two versions each, and clients that have seen, of each name, either the older or the newer. A box that reaches only the older ones must tell all 2^N clients apart, which takes N bits,
and the cookie is all that it has. So a bounded cookie must err for some N, and it errs towards a refusal. The header and the `ETag` don't have the limit. It is a line in the reference.

**Test.** `TestACutOffBoxRefusesLittleThatItHas` in `internal/auth/session` measures it. The fault check's judge excuses it, in `cookieRulesOut`.
Two tests there are expected to fail: `TestKnownIssueAFullCookieDoesNotRuleOutTheVersionThatItsClientLastSaw` and `TestKnownIssueACurlWithFiftyRequestsAlwaysInFlightForgetsNothingAndIsNotRefused`.
So is `TestKnownIssueAFullCookieHidesNoUnchangedFileInACut` in `lab/doors`, where a rider who has read 200 new names is refused an unchanged one in their folder.
`curl -Z` met the limit after 32 names, since it sends its newest cookies first. A box now puts them in order: `TestACurlWithAFewRequestsAlwaysInFlightIsHeldOnlyToWhatItHasSeen`.

The case `cookies-hide-an-unchanged-file-in-a-cut` shows the same bug.
