# thief-denies-old-versions: a stolen box made its site-mate refuse what it held

**Found by** the independent reviews of `903b918`.

**Showed.** In a cut, an honest box refused 13 of 16 clips on a thief's "busy", and 44 of 70 reads of an unchanged map on its "ahead".

**Cause.** Anyone's "busy" beat an older version in hand. A claim to be ahead needed no proof, and was believed anew once it had been withdrawn.

**Fix.** Only a named holder's "busy" counts, and only against older versions than its own. If a site-mate is busy and nothing else is in reach,
the version before is fetched from the site all the same, whole, before any of it is sent.
An ordinary box is believed to be ahead only as far as it
shows a signed head, and a withdrawal doesn't renew its 30 s. A read that has waited 9 s in vain is served as in a cut.

**Test.** `TestAThiefHoldsNoReadsByClaimingToBeAhead` in `internal/ledger`, and `TestABoxThatIsNoHolderCannotHoldASearchBackByBeingBusy` in
`internal/read/locate`, and `TestASiteMateThatWillNotSayWhatItHasIsStillAskedForTheOldVersion` in `internal/read/delivery`.
All fail without the fix. The fault suite's readers in a thief's site have their first 10 s of patience again.

**Cost.** About 110 bytes and a signature's check in each answer to a box that is late. An unsigned field of that answer is no longer used, so
during an upgrade a box that is behind doesn't wait for an ordinary box of the older build.

**Attack.** An independent tester found a third lie on real boxes. A thief that claims the newest version and sends nothing, and says that the one
before was released at a far position, had its site-mate refuse 30 of 30 reads of an older version on its own disk. Neither half does that alone.
