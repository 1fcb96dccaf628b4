# firefox-takes-a-cut-small-object-for-an-empty-one: the JavaScript client gave no bytes of a small precompressed object

**Found by** an independent check of the fixes.

**Showed.** A relay closed just after the headers.

**Cause.** Up to 1,024 bytes passed for an encoding of nothing.

**Fix.** In a page, an empty body counts only if its timing shows that all of it came.

**Test.** "in a page, a publisher's own encoding that ends short with no error is read again" in `client/js`.

**Cost.** A browser that hides timings can't read an empty precompressed object.
