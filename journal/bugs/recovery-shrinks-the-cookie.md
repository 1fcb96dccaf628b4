# recovery-shrinks-the-cookie: in a cut after a forced recovery, clients with cookies were refused old versions

**Found by** two independent checks: [seed 31004](../audits/outside-check-streams.md), and [52003 and 52010](../audits/outside-check-venues.md).

**Cause.** A cookie's numbers all have one width. A new epoch made that seven digits where it had been three, so only 25 names had room. The rest were held to their folder's highest version.

**Fix.** The zeros between a position's epoch and its index are left out (`internal/auth/session/compact.go`). An earlier build can't read that, so it begins at format 5.
A larger cookie would no longer fit a packet, or nginx's room for an answer's headers.

**Test.** `TestAfterARecoveryFiftyFiveNewerNamesDoNotHoldBackTheOlderOnes` in `internal/auth/session`. The tests in `lost_test.go` now use that form.

**Cost.** Two bytes, and a copy of the positions for each cookie that is set, only after a recovery.
