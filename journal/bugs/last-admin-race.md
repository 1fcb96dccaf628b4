# last-admin-race: two admins revoked each other, and left none

**Found by** the independent reviews of `903b918`.

**Showed.** Two revocations within one commit's time both got 204, and no token could administer the network again.

**Cause.** Each box looked for another admin in its own catalogue, and then wrote unconditionally.

**Fix.** The revocation names another admin's row as its premise, and the leader refuses it if that row has changed. The
box then tries the next admin, if any is left. The test is the leader's and not `apply`'s, since boxes of two builds
would otherwise disagree on who was revoked. It takes such requests one at a time, each after an empty entry of its own
term, so it has applied all that came before. It records a refusal as an entry that every build refuses, so no late try
can succeed.

**Test.** `TestAdminsWhoAreAllRevokedAtOnceLeaveOne` in `internal/ledger`, which fails without the fix. The case prints
"an admin token is left".

**Cost.** One more commit for such a request. A leader of an earlier build ignores the premise.

**Attack.** An independent check read for a race between a veto and its commit, a change of leader and a late try, and found none. The case
passes, and the test fails with the veto taken out. Only rival requests now wait for each other.
