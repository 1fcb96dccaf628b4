# 404-is-numbered-above-a-racing-publish: a 404 could lock its client out of a name that had just been published

**Found by** an independent tester of the clients, by reading.

**Showed.** Only in a unit test: the 404 had version 3, and the name's newest had 2.

**Cause.** A read looked for the name, and then for the bucket's last forgotten one. A publish and an expiry could come between.

**Fix.** It looks for the name again afterwards.

**Test.** `TestNo404IsNumberedAboveAVersionThatIsPublishedMeanwhile` in `internal/read/version`.

**Cost.** One more lookup for each 404 of an unknown name.
