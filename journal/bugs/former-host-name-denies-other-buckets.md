# former-host-name-denies-other-buckets: a cut-off box gave 404 for what its client had been served at a host name that was freed or moved

**Found by** a look for siblings of [freed-host-name-goes-back-to-its-site](freed-host-name-goes-back-to-its-site.md).

**Showed.** In a cut, a host name was freed, or moved to the bucket `docs`. There a client read that bucket by `/-/signed/` and by S3, and called its service.
On real boxes the cut-off box then answered all six with 404, whatever the cookie and `Tidewater-Min-Version` said.

**Cause.** The 404 for another bucket than the host name's went by the box's own catalogue, however old. The 404 for an unknown name is confirmed first.

**Fix.** So is this one, for reads and calls. A box that can't confirm it answers 503.

**Test.** `TestABoxThatMayHaveMissedAFreeing…` in `internal/frontend/web`, `internal/frontend/s3` and `internal/service`, which fail without the fix. On real boxes all six now get 503, and the host name's own bucket is still served.

**Cost.** Such a 404 waits for the leader's word, which took up to 51 ms on loopback. With no leader in reach it is a 503, after 1.5 s. A listing's 404 still goes by the box's catalogue, as the listing would.

**Attack.** An independent check saw the three tests fail without the fix, and the case pass on real boxes. It read the other callers of `CheckHost`, which are the listings and a service's standard error, and found nothing.
