# shared-clean-url-is-refused-at-a-late-box: a box that is far behind refuses `/help` if two pages share it

**Found by** a developer, as what [a fix](moved-page-is-refused-at-a-box-that-is-behind.md) left.

**Showed.** In simulation. A site has both `help.html` and `help/index.html`, and one has changed. `/help` and `/help/` get 503 until the box has caught up.

**Cause.** The site's release decides between the two, and a loan does not bring that. So the loan counts only at the file's own path.

**Open.** No fix was tried. The lender would have to say which page the URL leads to. Going by the box's own release [gave a wrong answer](lent-page-ignores-the-release-that-dropped-it.md).

**Test.** `TestABoxThatIsBehindServesACleanURLThatTwoPagesShare` in `internal/read/delivery` is expected to fail.

**Since.** Loans are gone, and with them the tests above. A request is [resolved by one excerpt](../one-resolution.md), which has both pages, and says which the release has. `lab/doors` tests it.
