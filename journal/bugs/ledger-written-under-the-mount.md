# ledger-written-under-the-mount: with its volume away, the ledger began its next files in an old folder under the mount

**Found by** an independent tester of the fix for [unmounted-volume-takes-publishes](unmounted-volume-takes-publishes.md).

**Showed.** Three voters' volumes were mounted over the folders that their data had been copied from, and were away for a while. After the next restart some 900 acknowledged entries were out of sight, and every box gave 503.

**Cause.** That fix covered the floor. The log and the seat make their next files by path, which worked since a `ledger/` was there.

**Fix.** Neither begins a file unless its path still leads to the one that it is to follow. A snapshot that is taken meanwhile had [a fix of its own](snapshot-saved-under-the-mount.md).

**Test.** `TestALogBeginsNoSegmentInAFolderThatStandsInForItsOwn` in `internal/ledger/chain`, which fails without the fix.

**Cost.** Two system calls for each 2 MB of log.

**Attack.** An independent tester ran the first script again: the voters stopped voting while their volumes were away, took their seats when those came back, and had all 30 later publishes after a kill.
The test fails without the fix, but covers only the log and not the seat. By reading, a log that a snapshot has just emptied has no file to compare with, and still begins one by path.
