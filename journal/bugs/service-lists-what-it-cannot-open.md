# service-lists-what-it-cannot-open: a service was shown folders that it could not open, and took two files of a release for one

**Found by** an independent tester of the clients and connectors.

**Showed.** A folder that had only the key `dir/` was listed, and was "No such file". With `dir` and `dir/x`, `dir` was listed twice. So `filepath.WalkDir` failed. And `os.SameFile` was true of any two files of a release.

**Cause.** A folder was taken to exist only if it had entries. A listing didn't hide what a read hides. The inode number is the version, which a release's names share.

**Fix.** Any key below a folder makes it exist, an object hides a folder in listings too, and each path has a device number of its own.

**Test.** `TestWhatIsListedCanBeOpenedAndToldApart` in `internal/service`, which fails without the fix. The tester's script passes.

**Cost.** A program that keeps to one device, as `find -xdev` does, enters no subfolder.

**Attack.** An independent tester had a service walk 25 random trees on real boxes, with folder markers, objects that hide folders, and deletions. It was shown exactly
the files that it should be, and could `stat` every entry.
