# origin-apt-mirror-mixes-two-indexes: an answer with no lifetime was kept for an hour

**Found by** an independent check.

**Showed.** `apt-get update` got an old `Release` beside a new `Packages`, and failed.

**Cause.** The default was an hour, and a reader's `max-age=0` was ignored.

**Fix.** [The lifetime is guessed from the file's age](../origins.md#rfc-9111), and a reader can shorten a guess to 10 s.

**Test.** `TestAFileWithNoLifetimeLastsATenthOfItsAgeAndMinutesAtMost`, `TestAReaderWhoAsksForACheckShortensOnlyAGuessedLifetime`.

**Cost.** An origin that sends no lifetimes is asked at least twelve times as often.
