# service-listing-fails-silently: a service that had listed much was told that folders don't exist, and its caller got 200

**Found by** an independent tester of the clients and connectors.

**Showed.** A service listed a bucket of four folders, of 260 files each, 60 times in one call. It answered with 192 trips of 240, and a folder that exists was "No such file or directory".

**Cause.** A call may look through 50,000 records. Past that a listing failed, but the call was not refused, and a failed look for a folder was taken for its absence. Each subfolder also used up 256 records.

**Fix.** The call gets 502, as at every other limit. A listing takes from the catalogue only twice what it last used, so a subfolder costs two records.

**Test.** `files_test.go` in `internal/service`, whose two tests fail without the fix. The tester's script passes.

**Cost.** A long listing makes seven more, small, reads of the catalogue.

**Attack.** An independent tester ran the first script again, and had a service walk 25 random trees with a third of their 873 keys deleted. No listing lacked anything.
