# rm-denies-a-name-just-published: `rm` said that a live name did not exist

**Found by** an independent tester of the clients.

**Showed.** At a box that had just been cut off, `rm` sent no deletion, and said that there was nothing to delete.

**Cause.** It believed a `HEAD`, which a box answers from what it knows.

**Fix.** `rm` sends its deletion with `If-Match: *`, so only the ledger can say that there is none.

**Test.** `TestRmReportsWhatTheLedgerDidWhateverAReadSays` in `internal/cli`.

**Cost.** `rm` of an absent name needs a leader.
