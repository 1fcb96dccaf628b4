# shared-position-goes-backwards-in-an-upgrade: during an upgrade, curl could go backwards at a box of the earlier build

**Found by** an independent tester of the fix for [parallel-curl-goes-backwards](parallel-curl-goes-backwards.md), which caused it.

**Showed.** `curl -Z` read some 100 names. It then read one more, alone, and a cut-off box of the earlier build gave it the version before. That happened to 7 of 32 jars.

**Cause.** A crowded jar gets one cookie that covers every name up to a position. A read below that position had no news, so it set no cookie. But an earlier build understands only the cookie that has everything, and that was never told.

**Fix.** That cookie is set whenever it doesn't cover what is shown, whatever the others say.

**Test.** `TestTheWholeIsToldOfWhatOnlyTheSharedPositionCovered` in `internal/auth/session`, which fails without the fix. The case passes.

**Cost.** One more `Set-Cookie`, once.

**Attack.** An independent tester looked for a jar that never settles, with curl reading from 20 to 600 names five times over at a real box. From the third pass on
no answer set a cookie. No box of the earlier build was run.
