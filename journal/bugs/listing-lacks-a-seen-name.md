# listing-lacks-a-seen-name: the Go client's listing lacked a name that the client had seen, and was not marked

**Found by** an independent check of the clients, by reading. It was then shown in a test.

**Showed.** A client had seen a new name. A box that was a moment behind, and did not know it, listed the folder without it, and `List` ended with no error.

**Cause.** The client compared only the versions that were listed. One that is not may have been deleted, so its absence shows nothing.

**Fix.** A listing says how far its box had got. The client asks again, or asks another box, if it has seen a later version of a name that belongs on that page. So does `Versions`.

**Test.** `TestAListingDoesNotLackANameOnlyBecauseItsBoxIsBehind` in `client`, which fails without the fix.

**Cost.** A new header, which a box of an earlier build doesn't send. A listing at a box that is behind the client takes another try.

**Attack.** An independent tester read the change, and saw its test fail without it. It was not tried on real boxes.
