# go-get-is-starved-by-its-own-watch: a slow `Get` of a busy name fails while its `Client` watches that name

**Found by** an independent check of the clients.

**Showed.** A 500 kB object was published once a second, and the reader's link took 300 kB/s. With a `Watch` in another goroutine, `Get` downloaded it five times and failed with "a concurrent read saw a newer version", in 2 runs of 2. With none it took 2 s. Nothing wrong was returned.

**Cause.** A `Client` never returns a version older than one that it has told of, however many reads are in flight. The watch tells of a newer one during every download. The JavaScript client has the same rule.

**Fix.** Once a download has been overtaken, its `Client` holds that name's new reads, a watch's too, until its next attempt has ended. Reads that are in flight then can overtake it once more. Both clients do this.
To compare only with other `Get`s would have let a `Head` or a `Watch` be followed by an older version. To hold a watch for every download would have stalled it where nothing is overtaken, which is nearly always.

**Test.** `TestAGetEndsThoughItsClientKeepsHearingOfNewerVersions` in `client`, and "a download that has been overtaken goes before its name's new reads" in `client/js`. Each fails without the fix.
The first has a real watch, where it once called `Remember` in its place.

**Cost.** Such a `Get` downloads twice, and its name's watch is late by one download. A caller who gives `Remember` a newer version during every download still gets an error, as it has asked.
