# trusted-pair-stays-expired: trusted boxes shut each other out by their certificates' dates

**Found by** the independent reviews of `903b918`.

**Showed.** Two trusted boxes that came back together after 100 days stayed shut out, with `/readyz` at 200. So did one with old
credentials and an empty disk. And after half a minute of a date in the future, three voters refused the other two for good.

**Cause.** A trusted box renewed only by the voters' date, which it could hear only once they had let it in. The way round that
went by who had rejected it, and failed if any trusted box had accepted it, or its roster was empty, or its own clock was right.

**Fix.** A trusted box's certificate does not expire. Whoever has its key has the authority's in the same folder, so the date
never kept a thief out. The way round is deleted. It is still renewed, for boxes of the release before.

**Test.** `TestNoDateShutsATrustedBoxOut` in `internal/transport/identity`, which fails without the fix. The three cases pass.

**Cost.** None.

**Attack.** An independent check read the handshake and the renewal for a box that the change lets in wrongly, and found none. It saw the
test fail with the fix taken out, and the three cases pass.
