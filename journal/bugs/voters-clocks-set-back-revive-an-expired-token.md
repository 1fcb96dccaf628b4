# voters-clocks-set-back-revive-an-expired-token: what has expired is good again once most voters' clocks go back

**Found by** an independent tester.

**Showed.** Two of three clocks went back an hour. An expired link then read a private file, and an expired token published.

**Cause.** The ledger's date follows the voters' median backwards, and nothing remembers that an expiry had passed.

**Open.** No fix has been tried.

**Test.** `TestKnownIssueWhatHasExpiredStaysSoThoughMostVotersClocksGoBack` in `internal/ledger` is expected to fail.
