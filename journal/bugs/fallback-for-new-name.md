# fallback-for-new-name: a script that had just been published was answered with index.html, to be kept for a year

**Found by** the independent reviews of `903b918`.

**Showed.** With no fault, at a site with `/* /index.html 200`, 139 of 200 reads of a script that had just been acknowledged got the page,
with 200, unmarked, under the script's `immutable` header.

**Cause.** A fallback says that a name doesn't exist, as a 404 does, but took the local catalogue's word for it. And it got the caching
headers of the path that was asked for.

**Fix.** A box makes sure before a fallback as it does before a 404. If it can't, as in a cut, it still gives the fallback, marked stale and
`no-cache`. Otherwise a fallback has the caching headers of its own file.

**Test.** `TestANameThatWasJustPublishedIsNotAnsweredWithTheFallback`, `TestAFallbackThatCannotBeMadeSureOfIsMarkedAndNotKept` and
`TestNoCacheKeepsAFallbackUnchecked` in `internal/frontend/web`, which fail without the fix. The case prints "every read got its
script".

**Cost.** A route costs what a 404 does: a few round trips, shared by all who wait. During an election, and in a cut's first seconds, it
waits 1.5 s before it is served stale.

**Attack.** An independent check found that [a box which is behind still gave the fallback](fallback-at-a-box-that-is-behind.md).
