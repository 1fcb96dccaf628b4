# link-gets-404-for-a-wasm-with-a-query: a good link got 404

**Found by** an independent tester of services and private content.

**Showed.** `game.wasm?v=2` had "no version N" at every box.

**Cause.** The test for a service's module read that version under the plain key.

**Fix.** It is given the read's spelling.

**Test.** `TestPrivacy` in `lab/e2e/services`.

**Cost.** None.
