# far-publisher-refuses-a-burst-that-fits: a far publisher refused what its link had room for

**Found by** an independent check of [a fix](overload-waits-in-two-lines.md), which caused it.

**Showed.** With a round trip of 600 ms, and no limit on its link, it refused 49 to 54 of 60 puts of 500 kB.

**Cause.** It let out 2 s of its measured rate, and an upload's round trips took longer than that. So it measured its own limit, which kept falling.

**Fix.** It allows for six round trips besides, as measured with no queue.

**Test.** `TestAFarPublisherDoesNotTakeItsRoundTripsForAFullLink` in `internal/custody/publish`.

**Cost.** An overloaded publisher begins its early refusals six round trips later.
