# largest-release-refused: a release within the documented limits was too large for its entry

**Found by** an independent tester of the core.

**Showed.** A folder of 19,999 files, with 47,600 bytes of `_redirects`, was uploaded whole and then refused, at every try.

**Cause.** One entry has the rules and a number for each file, and any entry might have only 64 KiB.

**Fix.** A deploy's entry may have 192 KiB, which holds the most rules and the most files, however far apart their versions are.

**Test.** `TestAnEntryHasRoomForTheLargestRelease` in `internal/ledger`, which fails without the fix. The case passes.

**Cost.** None. A leader of an earlier build still refuses such an entry.

**Attack.** An independent tester ran the case again, and the 19,999 files were released. The test fails with the old limit, and reading found nothing more.
