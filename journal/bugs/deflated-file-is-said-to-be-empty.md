# deflated-file-is-said-to-be-empty: 65,521 deflated zeros had `Tidewater-Decoded-Length: 0`

**Found by** an independent tester.

**Showed.** The JavaScript client refused them, and an empty file in raw deflate.

**Cause.** [The test for an empty body](firefox-takes-a-cut-small-object-for-an-empty-one.md) went by the checksum.

**Fix.** It inflates the first byte.

**Test.** `TestOnlyAPublishersEncodingOfNothingIsSaidToBeEmpty` in `internal/frontend/web`.

**Cost.** That is done at a read of such a file of up to 512 bytes.
