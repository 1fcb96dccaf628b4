# go-write-in-doubt-leaves-a-paused-box: over HTTPS, a Go client's confirmed write was undone by its own earlier one

**Found by** reading the fix for [go-client-read-moves-its-writes](go-client-read-moves-its-writes.md).

**Showed.** A `Client` had two real boxes, by HTTPS, and the first was paused. One `Put` timed out with `ErrUnsure`, and a second before it was sent. A third went to the other box, and was confirmed.
When the first box went on, the first `Put` became the newest, in 3 runs of 3.

Two siblings were shown only in unit tests. A read could send a write to one box while another of its name was under way at a second. If both ended in doubt, only one box was remembered.
And a name that was in doubt left a box whose certificate had gone bad.

**Cause.** A handshake that hung or failed counted as a connection that was not taken, though the box may still have writes to carry out. And a name was held to a box only once its write had returned.

**Fix.** A name keeps to the box where it has a write under way or in doubt, and leaves only if that takes no TCP connection. Other names still leave after a bad certificate, or a handshake that hangs until their context ends, but [not after any other that fails](write-stays-at-a-failed-handshake.md).
On real boxes the third `Put` then failed unsent, and was the newest when it was repeated, in 3 runs of 3.

**Test.** `TestANameThatIsInDoubtDoesNotLeaveABoxWhoseHandshakesHang`, `TestAWriteGoesWhereAnotherOfItsNameIsUnderWay` and `TestANameThatIsInDoubtDoesNotLeaveABoxForItsCertificate` in `client` fail without the fix.

**Cost.** A `Client` can't write a name while the box where it is in doubt is paused or has a bad certificate. Nor does a name whose writes always overlap leave a box that hangs.

**Attack.** An independent check saw the three tests fail with the fix undone. On real boxes the build before lost the confirmed write, in one run, and this one refused it unsent in 3 of 3, while another name was written after a read.
A handshake that is closed, or outlasts net/http's 10 s, still gives `ErrUnsure` and moves nothing, as before the fix. Overlapping writes were not tried on real boxes.
