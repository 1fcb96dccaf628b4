# overlapping-downloads-put-the-older-version-back: of two downloads to one path, the older was left

**Found by** an independent tester of the clients.

**Showed.** Both returned nil, and the file had the older version for good.

**Cause.** A download tested whether it had been overtaken, and only then synced and renamed its file.

**Fix.** It syncs first. The test and the rename are one step.

**Test.** `TestADownloadThatIsOvertakenWhileItSyncsReplacesNothing`.

**Cost.** A client's other reads wait for a rename.
