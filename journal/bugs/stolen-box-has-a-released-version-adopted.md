# stolen-box-has-a-released-version-adopted: in an upgraded network, a stolen box can put a released version in `lost+found`

**Found by** a review of the fix for [differing catalogues](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** In simulation, a box showed the signed intent of a released version, and said that its own catalogue had still had it. The leader adopted it. After a second release it did not come back. Its own name is not touched.

**Cause.** Catalogues from before format 5 may have differed, so a holder's word that it had a version is taken for uploads of that time.

**Open.** No fix is possible that keeps what an honest box has. One whose catalogue alone kept a version sends the same request, to a leader with the same catalogue, and its file may be the last copy of an acknowledged publish.

**Test.** `TestAStolenBoxCannotHaveAErasedVersionAdoptedInAnUpgradedNetwork` in `internal/ledger` is expected to fail. `TestAVersionThatOnlyAnOddCatalogueHadGoesToLostAndFound` is the honest case.
