# shared-position-goes-backwards-in-an-upgrade: during an upgrade, curl could go backwards at a box of the earlier build

**Found by** an independent tester of the fix for [parallel-curl-goes-backwards](parallel-curl-goes-backwards.md), which caused it.

**Showed.** `curl -Z` read some 100 names. It then read one more, alone, and a cut-off box of the earlier build gave it the version before. That happened to 7 of 32 jars.

**Cause.** A crowded jar gets one cookie that covers every name up to a position. A read below that position had no news, so it set no cookie. But an earlier build understands only the cookie that has everything, and that was never told.

**Fix.** That cookie is set whenever it doesn't cover what is shown, whatever the others say.

**Test.** `TestTheWholeIsToldOfWhatOnlyTheSharedPositionCovered` in `internal/auth/session`, which fails without the fix. The case passes.

**Cost.** One more `Set-Cookie`, once.
