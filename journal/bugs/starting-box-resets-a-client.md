# starting-box-resets-a-client: a starting box reset a connection

**Found by** a failure of `TestRestartingEachBoxInTurnFailsOnlyThePublishesAtABoxThatIsKilled` on a busy machine.

**Showed.** A `PUT` was reset, and so left in doubt, at a box that was restarting.

**Cause.** To see that its riders' ports were free, the box listened on them for an instant.

**Fix.** It only binds them.

**Test.** `TestAPortThatIsOnlyPreparedAcceptsNobody` in `internal/httpd/server`.

**Cost.** None.
