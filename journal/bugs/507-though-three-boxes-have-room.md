# 507-though-three-boxes-have-room: a large, nearly full network refused what would fit

**Found by** an audit of changed tests.

**Showed.** With room on 3 of 4,000 boxes, 123 of 200 publishes got 507.

**Cause.** Each choice was the best of 96 boxes, whether or not any of those had room.

**Fix.** The draw goes on until boxes with room make a floor.

**Test.** `TestTheOnlyThreeOfThousandsOfBoxesThatHaveRoomAreChosenAtOnce`.

**Cost.** In such a network a choice looks at every box.
