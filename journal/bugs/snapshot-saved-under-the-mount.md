# snapshot-saved-under-the-mount: with its volume away, a box took a snapshot, its pages and S3 parts into the folder underneath

**Found by** reading the fix for [ledger-written-under-the-mount](ledger-written-under-the-mount.md).

**Showed.** With another folder put in the volume's place, the catalogue went over to a new file there, and a log that a snapshot had emptied went on there. The volume's return would have hidden both. Pages and parts were written there too.

**Cause.** Each makes its files by path, and had no open file to compare that with.

**Fix.** Each notes the folder that it was opened in, and fails while its path lies in another.

**Test.** One whose name ends in `VolumeIsAway` in each of `internal/ledger/tables`, `chain` and `snapshot`, and `internal/frontend/s3/parts`. All four fail without the fix.
`TestABoxWhoseDataDirectoryIsDeletedUnderItKeepsALedgerAgain` in `internal/box` shows that a whole directory that is deleted is still taken for a lost disk.

**Cost.** One more system call for each such file. A snapshot that is refused may leave its unfinished file under the mount. Compiled services and borrowed records [followed later](remount-condemns-intact-copies.md).

**Attack.** An independent tester read the change, and found no fault in it. Real voters whose data directories were displaced for 8 to 12 s went on afterwards, but no snapshot or S3 part was sent to them meanwhile.
