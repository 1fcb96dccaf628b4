# rolling-restarts-stop-the-ledgers-time: restarts made expiry late

**Found by** an independent tester of the ledger.

**Showed.** A name that was to expire after 20 s was served after 85 s.

**Cause.** A restart set a voter's uptime back, and a voter that missed one reading counted for nothing at the next.

**Fix.** A voter that restarted goes by its wall clock, up to what another's monotonic clock shows. One that missed a reading keeps its last.

**Test.** `TestTheLedgersTimeKeepsUpWhileTheLeadersFollowersRestartInTurn`.

**Cost.** None. A change of leader just after such a restart can still lose part of a tick.
