# deploy-of-a-day-old-release-fails: a day later, a deploy uploaded sound files again, and then failed

**Found by** an independent tester of large data.

**Showed.** One changed page of a release of 2.5 GB sent 6,891 files, and the deploy then blamed the folder.

**Cause.** A holder hashed for 5 s, and vouched for no day-old copy after that. What it had no time for counted as below its floor.

**Fix.** The census asks again about the rest, for as long as each answer vouches for something. It allows the time in which a poor memory card would read it all.

**Test.** `TestAHolderThatRunsOutOfTimeIsAskedAgainAboutOldCopiesAndTakesNoneOnTrust` in `internal/custody/census`.

**Cost.** Such a deploy takes as long as its holders need to read the release. Only to look at the files would be quicker, but would let a rotten copy count.
