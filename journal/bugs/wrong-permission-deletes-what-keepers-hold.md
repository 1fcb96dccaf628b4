# wrong-permission-deletes-what-keepers-hold: presumed sizes pushed out held files

**Found by** an independent tester of sick disks.

**Showed.** After 5 s of a wrong permission on `floor/`, all that a rule had released was gone.

**Cause.** A file whose size is not known is charged as 256 MiB.

**Fix.** Nothing kept or held is deleted for room while any file is charged so.

**Test.** `TestNothingIsDeletedForTheRoomOfFloorFilesWhoseSizesCannotBeRead`, in `internal/custody/keep`.

**Cost.** None.
