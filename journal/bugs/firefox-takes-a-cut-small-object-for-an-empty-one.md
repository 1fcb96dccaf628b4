# firefox-takes-a-cut-small-object-for-an-empty-one: the JavaScript client gave no bytes of a small precompressed object

**Found by** an independent check of the fixes.

**Showed.** A relay closed just after the headers.

**Cause.** Up to 1,024 bytes passed for an encoding of nothing.

**Fix.** Only up to 64 do. To ask the timing was tried, and refused every empty object (page-cannot-get-an-empty-compressed-object): Firefox shows a page nothing else.

**Test.** "in a page, a publisher's own encoding that ends short with no error is read again" in `client/js`.

**Cost.** An object of up to 64 encoded bytes can still be taken for an empty one.
