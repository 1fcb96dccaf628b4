# deploy-keeps-a-services-files-from-expiring: a deploy put off the expiry of a service's files

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** 50 s after both were due, a publisher's name was gone and a service's was served.

**Cause.** Every link counted as carried by the last deploy.

**Fix.** One under a prefix that is or was writable counts so only if it is a file of the last two releases.

**Test.** `TestADeployPutsOffTheExpiryOfItsOwnFilesAndNotAServices` in `internal/ledger/catalog`.

**Cost.** None.
