# revoked-token-sets-the-next-deploys-headers: a deploy published a revoked token's headers

**Found by** an independent tester of guards and services.

**Showed.** A token staged an unchanged text file as `text/html`, and was revoked. The operator's next deploy served it as a page.

**Cause.** A manifest names only bytes and `Cache-Control`. The other headers were those that anybody had last staged.

**Fix.** From format 7 a staged file says whose it is. No deploy takes one whose token has ended, by a list or from an upload, unless readers have it already. A multipart upload ends with its token too.

**Test.** `TestNothingThatARevokedTokensOwnTokenHasStagedIsDeployed`, `TestNoKeyCompletesAnUploadThatARevokedOneBegan`.

**Cost.** About 25 bytes in each staged file's record. A deploy that is resumed after its token has ended sends its files again.
