# second-watch-misses-a-version: a watch passed over a version that stood for seconds

**Found by** an independent tester of the clients.

**Showed.** Of two watches on one client, the slower never got the second version.

**Cause.** A watch waited for a version above the newest that its whole client had seen.

**Fix.** It waits for one above what its own last look found.

**Test.** `TestAWatchWaitsForTheVersionAfterItsOwnLastWhateverElseItsClientHasSeen` in `client`, and its twin in `client/js`.

**Cost.** None.
