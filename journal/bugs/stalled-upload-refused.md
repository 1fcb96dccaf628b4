# stalled-upload-refused: an upload that paused for 45 to 60 s was read to its end, and then refused

**Found by** an independent tester of the core.

**Showed.** With no fault, a client paused for 50 s in a 4 MB upload, and got 503. It is promised a minute.

**Cause.** Holders dropped a stage after 45 s with no piece, though its publisher said every 2 s that it was still wanted.

**Fix.** That answer counts as a sign of life. Only a publisher that can't be reached loses its stage after 45 s.

**Test.** `TestAClientMayPauseInTheMiddleOfAnUpload` in `internal/custody/publish` now pauses for 59 s, where it was 40, and fails without the fix. The case passes.

**Cost.** None.

**Attack.** An independent tester paused uploads for 57 s, and twice for 55 s, and both were published whole. One that paused for 70 s, and one whose publisher
was paused for a minute, failed and left no bytes on any box. The test fails without the fix.
