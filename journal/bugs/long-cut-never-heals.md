# long-cut-never-heals: an ordinary box that was cut off for two months needed a new join token

**Found by** the independent reviews of `903b918`.

**Showed.** 90 s after a cut of 62 days had healed, a box that had never stopped was still shut out. After a whole network was off
for 100 days, every ordinary box exited.

**Cause.** Renewal needs a connection, and a connection needed a certificate that had not expired.

**Fix.** The handshake lets in an expired certificate whose key the roster still has, and the box then renews as usual. A member,
stolen or not, could always renew, so the date only ever guarded against boxes that have left the roster. It still does.

**Test.** `TestAMemberWhoseCertificateHasRunOutIsLetInToRenewIt` in `internal/transport/mesh`, which fails without the fix. The
case passes.

**Cost.** A box that is lost while switched off, and never revoked, no longer shuts itself out after 90 days. `tidewater status`
lists it as down for all that time.

**Attack.** An independent check read the handshake, which still refuses a revoked box and another key under the same name.
It saw the test fail with the fix taken out, and the case pass.
