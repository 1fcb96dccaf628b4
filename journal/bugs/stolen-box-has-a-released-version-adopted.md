# stolen-box-has-a-released-version-adopted: in an upgraded network, a stolen box can put a released version in `lost+found`

**Found by** a review of the fix for [differing catalogues](upgraded-boxes-disagree-on-a-quota-and-lose-a-publish.md).

**Showed.** In simulation, a box showed the signed intent of a released version, and said that its own catalogue had still had it. The leader adopted it. After a second release it did not come back. Its own name is not touched.

**Cause.** Catalogues from before format 5 may have differed, so a holder's word that it had a version is taken for uploads of that time.

**Not believing it** would lose data. An honest box whose catalogue alone kept a version sends the same request, and its file may be the last copy of an acknowledged publish.

**Fix.** What rests on an ordinary box's word is adopted under `-/BOX/`, and within that box's allowance, like a file with no intent. It no longer passes for a publisher's. A thief can put any bytes that it has there, as SECURITY.md says, so the intent gives it nothing more.

**Test.** `TestAnErasedVersionThatAStolenBoxOffersIsAdoptedOnlyAsItsOwnFileAndOnce` in `internal/ledger`. `TestAVersionThatOnlyAnOddCatalogueHadGoesToLostAndFound` is the honest case.
