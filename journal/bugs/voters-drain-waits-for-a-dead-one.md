# voters-drain-waits-for-a-dead-one: with another voter dead, a drain had not ended after a minute

**Found by** an independent check of the promises, which then called it off.

**Showed.** On ten real boxes it ends after 49 s if all are trusted, and after 69 s if five are. Later drains take 14 s.
With four trusted boxes it gets 503 after 88 s, which says to start or add one.

**Cause.** It is no hang. The dead box's floor copies are replaced after 30 s, and its kept ones after a minute, and a drain gives up no copy that may be needed until then.
With four, it would leave two living voters.

**Fix.** None. Shortening either wait would copy everything at each reboot.

**Test.** `TestATrustedBoxsDrainEndsThoughAnotherIsDead` in `internal/custody/keep`.

**Cost.** None.
