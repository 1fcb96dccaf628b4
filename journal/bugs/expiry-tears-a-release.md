# expiry-tears-a-release: setting an expiry deleted a fresh release's unchanged files

**Found by** the independent reviews of `903b918`.

**Showed.** Three seconds after a deploy, with a new expiry of a minute, its unchanged logo was 404 and had no copies.

**Cause.** A deploy gives an unchanged file a new link only if the bucket has an expiry by then, and expiry went by the
link's age.

**Fix.** A bucket's history has the time of the last release that may have left old links standing, and no link expires
as if it were older. That also covers a file which that release dropped, and the one before had left unchanged. A
release made by an earlier build is dated [at the next tick](upgrade-expiry-tears-a-release.md).

**Test.** `TestAnExpiryCountsFromTheLastDeployOfAnUnchangedFile` in `internal/ledger`, which fails without the fix. The
case prints "the whole release lasted".

**Cost.** One more field in a row, which only the leader's scan reads. Names that were dropped before the expiry was set
may outlast it by one period.

**Attack.** An independent check found no release torn, but that setting the same expiry again put it off: see
[expiry-put-off](expiry-put-off.md). The case passes, and the test fails with the fix taken out.
