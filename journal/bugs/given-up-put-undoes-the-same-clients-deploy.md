# given-up-put-undoes-the-same-clients-deploy: a held put lands after the same user's deploy

**Found by** an independent tester of marked writes. 0.4.0 has it too.

**Showed.** A `put` was interrupted while a proxy held it. It then replaced the file of the same user's next `deploy`. It also landed after `rm --prefix` had exited 0.

**Cause.** Only a put or a deletion of the same name tells the ledger that [a marked write](../marked-writes.md) was given up.

**Fix.** `deploy`, `rollback`, `purge` and `rm --prefix` first have the ledger refuse each of the user's writes that is in doubt, by `Client.GiveUp`. If that fails, so does the command.

**Test.** `TestAPutThatAProxyHoldsLandsAfterNoLaterCommandOfItsUser` in `internal/box`, and `TestOnlyThisNetworksWritesAreGivenUpAndNoneIsForgottenUnanswered` in `client`.

**Cost.** A request and an entry for each write in doubt, once. A note now has its write's name in it.
