# new-epoch-hides-a-lost-version: after a forced recovery, a client that kept cookies went backwards once it had read on

**Found by** an independent check of the fix for [recovery-deletes-saved](recovery-deletes-saved.md).

**Showed.** An independent check gave a client a version that a recovery then gave up. It was refused that name at first. After 400 other names it was given the version before.
A newer release of the bucket did the same at once. A service's listing and a site's redirects never checked.

**Cause.** A cookie merges positions by taking the higher, since a box that has that has all before it. A new epoch is higher, and lacks what was given up.

**Fix.** Before a box sets any cookie, it copies the given-up positions to one of their own, which is never merged with the rest. Reads, services, their listings and redirects are bounded by it.

**Test.** `TestNothingOfANewEpochHidesAVersionThatWasGivenUp` and the two after it in `internal/auth/session`, `TestNorDoesItWhenARecoveryHasGivenAVersionUp` in `internal/service`, and
`TestAClientThatSawAGivenUpReleaseIsNotRedirectedByAnEarlierOne` in `internal/frontend/web`, which fail without the fix. On real boxes the client now gets 503 until the name is published again.

**Cost.** One more cookie for those clients, and a field in a forwarded call. After a recovery every read scans its cookies. Not mended: a client that keeps only one cookie can still fold
the position away; a listing may lack a subfolder that had only given-up names; and where two ledgers gave the same numbers, a cookie can't say whose it saw.
