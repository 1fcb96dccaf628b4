# thin-source-refill-never-ends: stand-ins crowd a source's thin link, and a refill's last versions stay at two copies

**Found by** an independent check of the fix for refill-times-out-and-starts-again.

**Showed.** A site behind 2 Mbit/s had two copies of each of 64 clips of 1 MB. The box with the third came back empty, and three others were idle.
Seven clips were still short after 720 s and 178 MB, where the link needs 256 s. With 20 clips and 1 Mbit/s, three were short after 301 s, where it needs 160.
With no stand-ins to ask, those 20 took 176 s. No byte was lost.
A second check of the 20 ended after 298 s and 36 MB, and after 295 s with [the slots for each kind of copy](refill-starves-its-own-mending.md). So it does end sometimes, and those slots make no difference.

**Cause.** Known in part. An asker can't tell a thin link from a lie, so after a minute it asks a stand-in as well. Up to four boxes then fetch each version over the one link.
By reading, and not traced: a box whose requests wait behind the others' takes that for silence, and drops its transfers. What it had asked for still crosses the link.
The refilling box also logged that no floor copy could be found of 34 versions, whose other two holders were up and had them.

**Fix.** An asker still can't tell, so it finds out cheaply. It gives up on a box that may still be fetching with only one version of each kind at a time, and the rest keep waiting for theirs.
If the recipient was at fault, each of those is soon over. If the link is the source's, only a few copies cross it twice. A stolen recipient can keep a version waiting only until its turn, and never past the longest patience.
On real boxes the 64 clips then took 448 s and 109 MB, and the 20 took 228 and 232 s, and 28 MB. The dropped transfers were not traced.

**Test.** `TestARefillFromAThinSourceEndsThoughThereAreStandInsToAsk` in `internal/custody/repair` fails without the fix. It shows the crowding only, since it does not use the real read path.
`TestStandInsSoonTakeAllThatABoxOnAThinLinkIsOwed` has the opposite case.

**Cost.** A refill from a thin source still carries 40 to 70% more than it needs to. Where the recipient is the slow one, the copies that were under way go to a stand-in one after another, and no longer together.
One that gets no turn waits for eight minutes, and 40 s for each MB, and is otherwise left alone by its holder meanwhile.

**Attack.** An independent check found that the fix caused a new bug, *last-copies-queue-behind-a-thin-site*. On real boxes, two of the three holders of 30 clips died, and the first two stand-ins shared a downlink of 400 kbit/s.
Before the fix every clip had a second copy after 111 and 110 s. With it that took 431 s, and over 480 s: each version in turn keeps the one place while it waits for the second slow box.
With one holder dead, 8 were short after 270 s in one run of three. With one slow stand-in the repair took 70 s, and 77 s when the recipients ran the earlier build. The thin source itself was not run again.
The first test fails without the fix, and both passed 30 runs with the race detector.
