# rewrite-to-an-immutable-file-outlives-its-release: a browser kept an old release's script at a path that a rule led elsewhere

**Found by** an independent tester of the clients and connectors.

**Showed.** With `/latest.js /assets/app-1.js 200` and `deploy --immutable assets/`, Chromium still had the first script at `/latest.js` after the next deploy.

**Cause.** A fallback was sent with its own file's life. That is true of the file's name, and not of a path that leads to it.

**Fix.** Every fallback is `no-cache`, as a stale one already was.

**Test.** `TestNoCacheKeepsAFallbackUnchecked` in `internal/frontend/web` fails without the fix. It replaces a test that asked for the file's own life. The case passes.

**Cost.** A fallback is revalidated at each use, whatever its file's `Cache-Control`.

**Attack.** An independent check moved a rewrite between two immutable files on real boxes, and rolled it back. Conditional reads got the right bytes, with no `Expires` or `CDN-Cache-Control`.
It found a fault that the fix had caused, `fallback-loses-no-store`: a site's `no-store` became `no-cache`. The test fails with the fix undone. It is as exact as the old one, which asked for the bug.
