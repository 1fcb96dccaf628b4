# k31-origin-session-page-is-shared: one session's page went to every reader

**Found by** an independent check of the promises.

**Showed.** Six readers got one page, which set a cookie and had `max-age=0`.

**Cause.** Any `max-age` was taken for leave to share.

**Fix.** Such an answer needs `public` or `s-maxage`. From format 5 a record says that it passed this rule. One that doesn't, and has only a `max-age`, is fetched again without validators before it is served.

**Test.** `TestOnlyWhatAnOriginMeantForEveryoneIsShared`, and `TestAPageThatMayHaveComeWithACookieIsNotServedUnchecked` in `internal/read/origin`.

**Cost.** One more fetch and version for each such record. Until then it is no fallback.
