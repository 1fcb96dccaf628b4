# outrun-box-cannot-stand-in: among four boxes, a large upload got 503 if a holder died

**Found by** the list of known issues.

**Showed.** The fourth box was running, and the refusal said of it that other boxes were quicker.

**Cause.** A box that lost the race for a stream's holders counted as failed, and turned that upload's pieces away.

**Fix.** If a holder has dropped out, the publisher has such boxes forget the upload, and may ask them again. One on 0.2.0 still refuses.

**Test.** `TestTheFourthBoxStandsInForADeadHolderThoughItWasTooSlowAtFirst`.

**Cost.** A round trip, only after a holder has failed.
