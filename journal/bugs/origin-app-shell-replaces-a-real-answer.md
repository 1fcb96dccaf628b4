# origin-app-shell-replaces-a-real-answer: an app's shell replaced a feed and a 404

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** `/delays/` got the page for unknown paths.

**Cause.** Any XML or refusal for a folder had `index.html` asked for, and that won.

**Fix.** XML is the page unless it is a store's listing. An index counts only if a name that no site has gets no page.

**Test.** `TestAnOriginsOwnAnswerIsTheOneThatCounts` in `lab/e2e/buckets`.

**Cost.** One more request for such an index.
