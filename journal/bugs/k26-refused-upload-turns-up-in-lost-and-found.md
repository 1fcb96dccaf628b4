# k26-refused-upload-turns-up-in-lost-and-found: a 4xx came before its entry

**Found by** the list of known issues.

**Showed.** Four uploads that got 401 became versions in `lost+found`.

**Cause.** The refusal was recorded after the answer, and holders did not sync their removals.

**Fix.** A 4xx is given once every holder has durably removed the bytes, or the refusal has an entry. Otherwise it is 503.

**Test.** `TestAnUploadGetsNo4xxWhileAHolderHasMissedItsRefusalAndTheLedgerHasNoEntry` and `TestALossOfPowerDoesNotBringBackARefusedUpload`, in `internal/custody/publish`.

**Cost.** A sync at each holder of a refused upload.
