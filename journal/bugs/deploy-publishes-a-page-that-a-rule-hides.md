# deploy-publishes-a-page-that-a-rule-hides: a page that a rule seemed to hide was public

**Found by** an independent tester who tried public bug reports.

**Showed.** With `/new-fares /404.html 404!`, anyone could read `/new-fares.html`.

**Cause.** The rule was tested against each file's key only.

**Fix.** It is tested against every path that leads to the file.

**Test.** `TestARuleThatOnlySeemsToHideAFileIsRefused` in `internal/frontend/web/rules`.

**Cost.** None.
