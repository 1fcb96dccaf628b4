# go-client-memory: the clients forgot what they had listed, and mixed up two names' versions

**Found by** an independent tester of the clients and connectors.

**Showed.** The Go client listed version 30 of a name, and then read version 28 at a box that was cut off. And once an
origin's redirect had gone from one target to another and back, the client could never read that name again.

**Cause.** A listing was not remembered. After a redirect, the target's version was remembered under the name that was asked
for, and required of the next target. The JavaScript client did the same.

**Fix.** What is listed counts as seen. An answer is judged, and remembered, under the name that it is of. A redirected
transfer that breaks starts again.

**Test.** `TestWhatIsListedCountsAsSeen`, `TestARedirectMayGoBackToAnOlderTarget`, `TestARedirectsTargetNeverGoesBackwards`
and `TestARedirectedReadOutlivesABrokenTransfer` in `client`, and "a redirect may go back to an older target" in JavaScript.
Each fails without the fix. The case prints "the client was right".

**Cost.** A `Client` keeps a number for each name that it has listed. `Info.Name` is the target's after a redirect.

**Attack.** An independent tester had one Go client list names on real boxes, and then read them after a release, a rollback,
and six changes of an origin's answer among two redirects, a body and a 404. Every read was right.
