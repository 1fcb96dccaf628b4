# firefox-takes-a-cut-small-object-for-an-empty-one: the JavaScript client gave no bytes of a small precompressed object

**Found by** an independent check of the fixes.

**Showed.** A relay closed just after the headers.

**Cause.** A short body that gave no bytes passed for an encoding of nothing. Firefox shows a page no difference, even in the timing.

**Fix.** A box gives an encoding of nothing `Tidewater-Decoded-Length: 0`, in a service's answer too. The client takes any other for a cut.

**Test.** "in a page, a publisher's own encoding that ends short with no error is read again" in `client/js`, and `TestOnlyAPublishersEncodingOfNothingIsSaidToBeEmpty` in `internal/frontend/web`.

**Cost.** The client refuses an empty precompressed object if its box runs 0.2.0, or it is padded or encoded twice.
