# damaged-copy-goes-on-an-ordinary-boxs-word: a thief could have the last good chunks of a version deleted

**Found by** an independent check of [the deletions](../deletions.md).

**Showed.** On a full disk, a copy with one bad sector was deleted because a box that had nothing vouched.

**Cause.** The replacement needed its room, and any holder's word would do.

**Fix.** The copy is first mended in place. If that fails it goes only on a trusted box's word, or once every chunk has been fetched and verified.

**Test.** `TestADamagedCopyOnAFullDiskDoesNotGoOnAnOrdinaryBoxsWord`.

**Cost.** On a full disk each bad chunk takes a round trip, and a copy may be fetched twice.
