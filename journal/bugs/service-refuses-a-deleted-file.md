# service-refuses-a-deleted-file: a cut-off box refused a service's look at a deleted file, for a client that was ahead on any other name

**Found by** `TestWhatAServiceReadsForACookieNeverGoesBackwards` in `lab/faults`, in 3 runs of 4.

**Showed.** In a cut, calls got 503 where they were owed a deletion that the box had: "the service lists live/fickle/0/, and this box has not yet heard of version 248".

**Cause.** A missing name might be a folder, so the box listed it. A listing is refused to a client that has seen anything that the box has not. It showed only when a cut found such a name deleted.

**Fix.** A file that is opened is missing with no listing, unless the box has something below its name, or the client has been shown a folder there that the box lacks. A `stat`, and the opening of a directory, list it as before.

**Test.** `TestABoxThatIsCutOffSaysThatADeletedFileIsMissingWhateverElseItsClientHasSeen` in `internal/service`, which fails without the fix.

**Cost.** A deleted file's name may have become a folder beyond the cut. For a client that has read files below it, but [through no service](service-folder-goes-missing-in-a-cut.md), opening that name as a file then gives "no such file" where it was refused.

**Attack.** An independent check saw the test fail without the fix. On real boxes, a client whose service had opened a new folder was refused it by a cut-off box, whether its name had been a deleted file, an emptied folder or nothing.
One that had only read a file below a deleted file's name, or listed a folder below it, was told that it was missing, and in the cut's first seconds with no mark (`service-folder-goes-missing-in-a-cut`).
