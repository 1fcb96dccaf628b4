# audit-clears-a-newer-suspicion: a keeper's audit could end a suspicion that it had not looked into

**Found by** reading.

**Showed.** A distrusted box that became a holder while an audit of that version was under way was not challenged.

**Cause.** The audit had read the holders before, and its result replaced the later suspicion.

**Fix.** A suspicion that is raised during an audit is audited again.

**Test.** `TestASuspicionThatIsRaisedDuringAnAuditOutlastsThatAuditsAllClear` in `internal/custody/keep`.

**Cost.** None.
