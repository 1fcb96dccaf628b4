# bare-least-version-is-refused-for-good: a client that sends only a number is refused where a path now leads to an older file

**Found by** an independent reading of the documents.

**Showed.** With no fault, it gets 503 at a route whose fallback a recovery gave up, or where a host name, an index or a rule has moved to an older file.

**Cause.** A number alone doesn't say which file it was of, and `Tidewater-Min-Version` may never get an older one.

**Open.** [No fix is possible](given-up-fallback-refused-for-good.md) for the number alone. A client that also sends `Tidewater-Seen`, as Tidewater's do, is served.
Any client that saw a given-up version of a name is refused that name until it is published again, since every other answer would take it backwards.

**Test.** `TestAClientThatSendsOnlyAGivenUpFallbacksNumberIsServedOnceThatIsPublishedAgain` in `internal/frontend/web` is expected to fail.
