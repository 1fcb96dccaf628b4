# go-get-is-starved-by-its-own-watch: a slow `Get` of a busy name fails while its `Client` watches that name

**Found by** an independent check of the clients.

**Showed.** A 500 kB object was published once a second, and the reader's link took 300 kB/s. With a `Watch` in another goroutine, `Get` downloaded it five times and failed with "a concurrent read saw a newer version", in 2 runs of 2. With none it took 2 s. Nothing wrong was returned.

**Cause.** A `Client` never returns a version older than one that it has told of, however many reads are in flight. The watch tells of a newer one during every download. The JavaScript client has the same rule.

**Open.** No fix keeps that promise and lets the watch go on: whatever such a download brings is older than what the caller has been told. To compare only with other `Get`s would let a `Head` or a `Watch` be followed by an older version, which is a weaker promise.
To hold the watch back would stall it for as long as any download takes. Neither was tried.
A `Get` with `ReadOptions.Version` from the watch is never overtaken, though a site's host name has only the newest. A `Get` in the watch's own loop isn't either, since the watch waits for that.

**Test.** `TestAGetEndsThoughItsClientKeepsHearingOfNewerVersions` in `client` shows it. `TestAGetOfOneVersionIsNeverOvertaken` guards the way round.
