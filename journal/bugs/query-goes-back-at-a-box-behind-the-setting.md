# query-goes-back-at-a-box-behind-the-setting: a URL with a query went from its key's version back to its own older one

**Found by** the random test of sites and origins, `lab/e2e/forward`.

**Showed.** After `--ignore-query`, a reader of `/fares?stop=1` got the key's version 281, marked stale. A box that had yet to hear of the setting then gave it the query's version 278. Taking the origin away could do the same.

**Cause.** Both records were older than the setting, and nothing that the reader kept said that it had seen the setting's effect.

**Fix.** Such an answer's tag and cookies have the setting's position, as they have a site's number.

**Test.** `TestAClientWhoseQueryWasAnsweredByItsKeyIsRefusedByABoxThatStillKeepsQueriesApart` in `internal/frontend/web`.

**Cost.** A box that is behind the setting refuses that reader the name.
