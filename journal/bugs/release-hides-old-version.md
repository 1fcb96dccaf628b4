# release-hides-old-version: releasing a middle version stops an older one from being served in a cut

**Found by** the independent reviews of `903b918`.

**Showed.** A cut-off box held v61, and knew of v63, which it could not reach. Because v62 had been released, it answered 503.

**Cause.** A read falls back only along an unbroken chain of records, and a release takes its record away.

**Open.** The refusal stays, since two promises ask opposite things of this very read. The brief has old versions served in a cut.
GUARANTEES.md has the version before a released one never served, and the contract says that after a release "an older version never
resurfaces". To step over the gap would be a wrong answer where it is now a refusal. The released record may have been a deletion, so v61
would come back from the dead; or v62 may have withdrawn a wrong price, and been released only to save room. The catalogue could be made to
remember which gaps hide no deletion, but that keeps only half of the second promise. Retention releases the oldest first, so it leaves no
such gap: this takes a release by hand. v61 can still be read by its number.

**Test.** `TestKnownIssueAnOldVersionIsServedInACutThoughTheNextWasReleased` shows it, and is expected to fail.
`TestAReleasedVersionIsNotSteppedOver` in `internal/read/delivery` holds the refusal. The case still fails, and prints the 503.

**Cost.** None.
