# moved-page-is-refused-at-a-box-that-is-behind: `/help.html` got 503 if its site also had `help/index.html`

**Found by** an independent tester.

**Showed.** At a box that was far behind.

**Cause.** [A fix](lent-page-ignores-the-release-that-dropped-it.md) lent neither page at all.

**Fix.** The loan says that the page has a rival, and still counts at the file's own path.

**Test.** `TestAPageThatHasARivalIsLentOnlyAtItsOwnPath` in `internal/read/delivery`.

**Cost.** `/help` and `/help/` are still refused there until the box has caught up.
