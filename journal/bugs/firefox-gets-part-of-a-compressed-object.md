# firefox-gets-part-of-a-compressed-object: the JavaScript client handed over a part

**Found by** an independent tester of the clients.

**Showed.** In Firefox, `get` resolved to 1.2 of 5.6 MB when its box was killed.

**Cause.** Firefox lets an encoded body end short with no error, and the client had no plain length to test.

**Fix.** A compressed variant has `Tidewater-Decoded-Length`, which the client tests. No box knows that length for bytes that their publisher encoded, so for those the client compares `Content-Length` with what the browser's resource timing says came.

**Test.** "a compressed body that ends short with no error is read again" and "in a page, a publisher's own encoding that ends short with no error is read again" in `client/js`.

**Cost.** About 30 bytes of headers on a compressed answer.
