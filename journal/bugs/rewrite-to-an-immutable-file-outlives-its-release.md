# rewrite-to-an-immutable-file-outlives-its-release: a browser kept an old release's script at a path that a rule led elsewhere

**Found by** an independent tester of the clients and connectors.

**Showed.** With `/latest.js /assets/app-1.js 200` and `deploy --immutable assets/`, Chromium still had the first script at `/latest.js` after the next deploy.

**Cause.** A fallback was sent with its own file's life. That is true of the file's name, and not of a path that leads to it.

**Fix.** Every fallback is `no-cache`, as a stale one already was.

**Test.** `TestNoCacheKeepsAFallbackUnchecked` in `internal/frontend/web` fails without the fix. It replaces a test that asked for the file's own life. The case passes.

**Cost.** A fallback is revalidated at each use, whatever its file's `Cache-Control`.
