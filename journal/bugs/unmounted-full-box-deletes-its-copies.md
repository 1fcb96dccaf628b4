# unmounted-full-box-deletes-its-copies: a nearly full box deleted intact floor copies while its volume was out of place

**Found by** an independent check. The fixes for [vanished-file-condemned-for-good](vanished-file-condemned-for-good.md) and [released-files-outlive-a-remount](released-files-outlive-a-remount.md) caused it together.

**Showed.** A box with 29 copies of 1 MB, and room for no more, had its volume away for 15 s. It deleted 8 of them. With two such boxes, and the third's disk lost meanwhile, 8 versions had no copy left.

**Cause.** A missing file was removed to make room for its replacement, on one other holder's word. The look for it went by the path, and found the bare mount point. The removal went to the volume itself.

**Fix.** A file that is missing is never removed, nor forgotten. It only gives its room back, and is charged again when it is next read. And a look that fails while the volume is away says so, and not that the file is missing.

**Test.** `TestACopyThatIsOutOfSightIsNeverDeletedOnAFullDisk` in `internal/custody/repair`, and one more question in `TestAFolderThatStandsInForTheVolumeIsNotBelieved` in `internal/custody/store`. Both fail without the fix.

**Cost.** If a file comes back after its room has been taken, the box is over `--disk-mb` by that much, until the replacement has taken its place or something is released.

**Attack.** An independent check reran the case on real boxes, and both volumes kept all 29 files. It saw the test in `internal/custody/repair` fail with the fix undone. A disk that was filled under a running box cost no copy either.
An independent check deleted 12 of a full, real box's 30 files, moved 12 away and back, and did so again while both other holders were dead. Each copy was replaced within seconds or counted again, and the charge ended at what was on the disk, and at zero after a release.
It did not unmount a volume. The first test fails if a missing file is removed.
