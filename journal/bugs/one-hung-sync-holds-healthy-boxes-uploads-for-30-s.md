# one-hung-sync-holds-healthy-boxes-uploads-for-30-s: one box's hung disk held uploads at another

**Found by** an independent tester of access and disks.

**Showed.** While one box's syncs hung, nearly every upload of 2.4 MB at a sound box took up to 30 s, whichever its holders were.

**Cause.** A stream raced its holders only at its start, and then waited a whole call's time for each seal. No other of its size began while it was under way, though it sent nothing.
Two more of the kind were found by reading: uploads that waited for one holder counted as the load that excused it, and a write that hung in a stream's midst was waited for too.

**Fix.** Seals race like any other step, and a late one gets a stand-in. An upload may begin whenever its like have nothing on the way. Load excuses only a holder that is finishing
other uploads. One that takes no chunk for 6 s, on a link that was prompt, is given up, and recalled if there is no other.

**Test.** `TestOneHungDiskKeepsNoUploadWaitingLong` and `TestAStreamOutlastsAStalledDiskThatNoBoxCanStandInFor` in `internal/custody/publish`.

**Cost.** A disk that stalls for over 6 s in a stream has that copy made again.
