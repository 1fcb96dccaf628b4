# cookie-hides-old-version: in a cut, a client whose cookie is full is refused an old version that others get

**Found by** [the outside check](../audits/outside-check.md).

**Showed.** [The outside check](../audits/outside-check.md) of `b68c08a`, seed 19448: four reads got 503 behind a cut, with an older version on a floor
in reach. None of those clients had seen a newer version of that name. Each had seen about 170 names.

**Cause.** Inferred from the record and the code. A cookie lists about 60 names, and folds the rest into a position that is at or above all of them. A box
serves nothing that had been replaced by that position. Each client had seen 67 to 76 names newer than the version that was out of reach, so the fold
ruled out the one before it. Promise 3 admits this only for names that are newer than the box's last entry, and these boxes were not behind.

**Open.** No cookie of bounded size can mend it. Take N names with two versions each, and clients that have seen, of each name, either the older or the newer. A box that reaches only the older ones must refuse a
name to those that saw the newer, and serve it to the rest. So it must tell all 2^N clients apart, which takes N bits, and the cookie is all that it has: a box behind a cut can ask nobody. A cookie must therefore
err for some N, and it errs towards a refusal. A larger one would only move the 60, at a cost to every request. The header and the `ETag` don't have the limit, since the client then keeps the N bits.

After a forced recovery a cookie lists only 40 names, so it shows sooner than the guarantees say. So it does for a `curl -Z` that reads some 60 new names within two seconds,
which [is then refused every name](parallel-curl-goes-backwards.md) by a box that is behind.

**Test.** `TestKnownIssueAFullCookieDoesNotRuleOutTheVersionThatItsClientLastSaw` in `internal/auth/session`, which is expected to fail.
`old-served` in `lab/promises` shows it now and then. The fault check's judge excuses it, in `cookieRulesOut`.

**Cost.** None.
