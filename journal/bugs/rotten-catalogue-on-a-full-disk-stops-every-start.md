# rotten-catalogue-on-a-full-disk-stops-every-start: starting over needed room

**Found by** an independent tester of sick disks.

**Showed.** The box exited at every start, until room was freed.

**Cause.** Setting a ledger aside makes a folder and an empty catalogue.

**Fix.** A file keeps 256 KB aside, and gives it up when the ledger can't be opened.

**Test.** `TestAReplicaKeepsRoomForStartingOver` in `internal/ledger/replica`. Only the case has a full disk.

**Cost.** 256 KB at each box.
