# recover-look-changes-the-format: `tidewater recover` without `--force` relabelled an older release's disk

**Found by** an independent tester of the operator's tools.

**Showed.** It said "Nothing was changed". The box's own release, 903b918, then refused to start on the disk.

**Cause.** One function both checked the data directory's label and raised its format.

**Fix.** A look only checks it.

**Test.** `TestALookAtAnOlderReleasesDiskLeavesItInThatFormat` in `internal/box`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester looked at a real disk of 903b918. No file's bytes changed, in the data or the credentials, and that release started on it
again.
