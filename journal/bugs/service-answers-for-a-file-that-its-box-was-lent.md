# service-answers-for-a-file-that-its-box-was-lent: a rule's service answered for a page that had been published

**Found by** an independent tester.

**Showed.** A box that was behind served the page at its own URL, and called the service at the site's.

**Cause.** The wait for a site's rules dropped the news that the page exists.

**Fix.** It passes that on, and the path is resolved again.

**Test.** `TestAPageThatTheBoxHasBeenLentComesBeforeARuleThatLeadsToAService` in `internal/frontend/web`.

**Cost.** None.
