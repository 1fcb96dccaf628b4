# dropped-index-comes-back: a folder's dropped index was served to a client that had seen it yield

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** A release had dropped `page/index.html`, and `page.html` was then published. A client with cookies was redirected from `/page/` to `/page`, and then got the old index at a box that was behind.

**Cause.** A path's own file was held only to what the client had seen of that file, though a dropped index also rests on the absence of its clean URL's.

**Fix.** It is held to every name that was passed, as a fallback is. If the box catches up meanwhile, the path is resolved again.

**Test.** `TestADroppedIndexIsNotServedToAClientThatHasSeenItYield` and `TestADroppedIndexYieldsToAPageThatItsBoxHearsOfDuringTheRead` in `internal/frontend/web`.

**Cost.** None.
