# k32-revoked-token-vouches: a revoked admin token could vouch for a disk

**Found by** reading the code.

**Showed.** In a simulated network, a voter that had missed a revocation took a vouch, and voted.

**Cause.** It judged the token by old news, and the vouch took effect at once.

**Fix.** A vouch counts only once most voters answer, and the box has all their entries. It lapses if the box then hears of any token's revocation.

**Test.** `TestAVouchLapsesWhenItsBoxHearsOfARevocationThatItHadMissed` in `internal/ledger`.

**Cost.** An operator may have to vouch twice. A revocation that no box in reach has applied still can't be known.
