# handler-slots-stop-publishing: a stolen box took every handler's place by connecting again

**Found by** the independent reviews of `903b918`.

**Showed.** With four connections in turn, and none left open, a stolen box had 10 of 10 publishes of 2 MB refused.

**Cause.** The limit on one box's messages was counted by connection, and a notice's handler outlasts its connection. A request for chunks
also waited 500 ms for each of 128 unknown versions, and so kept its place for 64 s.

**Fix.** The count is kept on the link to the box, which is not forgotten while anything is being handled. A request for chunks has one wait
in all.

**Test.** `TestABoxGetsNoMoreHandlersByConnectingAgain` in `internal/transport/mesh`, which fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent check reran the case. The one wait had no test, and now has
`TestARequestWaitsOnceHoweverManyUnknownVersionsItNames` in `internal/read/fetch`, which takes 64 s of simulated time without the fix.
