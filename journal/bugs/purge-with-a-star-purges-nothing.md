# purge-with-a-star-purges-nothing: a purge of a pattern succeeded and did nothing

**Found by** an independent tester.

**Showed.** `purge assets/maps/*` exited with 0, and the old file was still served.

**Cause.** Any text was taken for the start of a key.

**Fix.** A prefix with `*` or `?` gets 400, which names the prefix that covers it.

**Test.** `TestAPurgeOfAPatternIsRefusedWithThePrefixThatCoversIt` in `internal/object`.

**Cost.** A key that has one of those is purged by a shorter prefix.
