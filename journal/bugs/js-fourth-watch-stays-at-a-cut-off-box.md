# js-fourth-watch-stays-at-a-cut-off-box: a page's fourth watch never left a box that was cut off

**Found by** an independent check of the fix for [js-watches-fill-the-browsers-connections](js-watches-fill-the-browsers-connections.md), which caused it.

**Showed.** In Chromium without HTTPS, it heard nothing in 45 s of a version that another box in its list had.

**Cause.** A watch asks the other boxes only by the request that is held, and it had no place for one.

**Fix.** After a stale answer, such a watch asks the next box with a plain `HEAD`.

**Test.** "each of a page's watches leaves a box that is out of touch" in `client/js` fails without the fix. The case passes.

**Cost.** In a cut, one more request a second for each such watch.

**Attack.** An independent check ran 30 watches in Chromium at a real box that was cut off, with a dead address next in the list. All had heard of new versions a second after the last was published.
