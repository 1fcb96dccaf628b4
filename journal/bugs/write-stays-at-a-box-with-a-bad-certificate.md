# write-stays-at-a-box-with-a-bad-certificate: one box's bad certificate stopped a client's writes

**Found by** an independent check of the clients. The fix for [go-client-read-moves-its-writes](go-client-read-moves-its-writes.md) had made it worse, since the false doubt kept the name at that box.

**Showed.** The first of several boxes had a bad certificate. `tidewater put` failed every time, said that it may have happened, and tried no other box. Nothing had been sent.

**Cause.** Only a failed dial counted as a failure to connect.

**Fix.** A certificate that can't be verified counts too, with `Config.HTTP` as well. A handshake that times out still doesn't, since that is how a paused box looks.
A name that is in doubt at that box [stays there](go-write-in-doubt-leaves-a-paused-box.md).

**Test.** `TestAWritePassesOverABoxWithABadCertificate` in `client` fails without the fix.

**Cost.** A bad certificate goes unnoticed by a writer while another box is well, as it does by a reader.

**Attack.** An independent check saw the test fail with the fix undone. On real boxes, writes passed over an untrusted certificate and were read back, where the build before gave `ErrUnsure`. With no other box they failed without it.
Other failed handshakes are as they were: a TCP proxy that closes the connection, or a box that speaks plain HTTP, gives `ErrUnsure`, and no other box is tried.
