# firefox-gets-part-of-an-object-by-an-unusual-url: the JavaScript client missed a cut if its box's URL had a capital

**Found by** an independent tester of the clients and connectors.

**Showed.** In Firefox, `get` gave a part of a precompressed object.

**Cause.** [The fix](firefox-gets-part-of-a-compressed-object.md) looked for the timing under the URL as it was given.

**Fix.** It goes by the URL as the browser spells it.

**Test.** "in a page, a publisher's own encoding that ends short with no error is read again" in `client/js`.

**Cost.** None.
