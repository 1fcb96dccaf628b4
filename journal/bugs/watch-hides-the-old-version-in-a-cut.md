# watch-hides-the-old-version-in-a-cut: a JavaScript watch gave nothing in a cut

**Found by** an independent tester of the clients.

**Showed.** Its box knew of a version whose bytes it could not reach. The watch was silent, and `get` then failed.

**Cause.** The watch's `HEAD` counted as seen, though its caller was never given that version.

**Fix.** Only what is handed over counts. Go's `Head` and `Watch` do hand the number over, so there it still counts.

**Test.** "a watch gives the old version when the newest is out of reach" in `client/js`.

**Cost.** Such a watch reads the old version again every 4 s.
