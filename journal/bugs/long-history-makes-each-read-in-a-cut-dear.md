# long-history-makes-each-read-in-a-cut-dear: in a cut, each read of a feed walked all of its versions

**Found by** an independent tester of the system's limits.

**Showed.** At a cut-off site with no copy of a feed of 1,500 versions, a refusal cost 31 ms of CPU, and not 4.

**Cause.** Every read looked up every older version, and asked the site-mates about each. The outcome was not remembered.

**Fix.** A box remembers a long search that found nothing, for 4 s, or until a box that it could not reach is back. Meanwhile reads ask only about the newest 16 choices.

**Test.** `TestReadsInACutDoNotEachWalkALongHistory`, and two beside it that an older version is still found.

**Cost.** An older version that a site-mate gains in a cut may be missed for 4 s. Each box still walks the history once in that time, for each name and range that is read. Only asking site-mates by name would end that.
