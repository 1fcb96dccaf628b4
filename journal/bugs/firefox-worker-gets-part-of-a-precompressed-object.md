# firefox-worker-gets-part-of-a-precompressed-object: the JavaScript client took a late timing for none

**Found by** an independent tester of the clients.

**Showed.** In a Firefox worker, `get` resolved to half of a gzipped tile, 9 and 11 times in 200 broken transfers.

**Cause.** [The earlier fix](firefox-gets-part-of-a-compressed-object.md) went by the timings that had come when the body ended.

**Fix.** A publisher's own encoding is handed over only once its timing has come. With none, the read is tried again.

**Test.** "in a page, a publisher's own encoding that ends short with no error is read again", whose timings now come late.

**Cost.** Such a read may take a few milliseconds longer in a browser.
