# wrong-clock-takes-expired-link: a box with a wrong clock served private bytes to an expired link

**Found by** the independent reviews of `903b918`.

**Showed.** A box whose clock was hours fast took links for up to 6 s after their end, with a leader in reach.

**Cause.** Such a box goes by the voters' date, which is a lower bound. Links were held against that, and so were presigned S3 URLs.
By reading, a box that had rebooted in a cut with its clock before the ledger's last date took every link that was good at that date.

**Fix.** A date carries the most that it may be behind, which follows from when the box last had everything. Whatever grants something
until a date must be good at `Ledger.Latest`. Between `Now` and `Latest` the answer is 503.

**Test.** `TestABoxThatIsUnsureOfTheTimeRefusesALinkThatMayHaveExpired` in `internal/auth/private`, its twin for presigned URLs in
`internal/frontend/s3`, and `TestABoxWithAWrongClockKnowsTheLatestThatItMayBe` in `internal/ledger`. Each fails without the fix.

**Cost.** At a box whose clock is wrong, a link ends about 4 s early, and up to 30 s early just after a restart. One that has rebooted in a cut,
with its clock before the ledger's last date, refuses every link until it hears from a leader.

**Attack.** An independent check found that the date could be older than its bound: see [paused-leader-old-date](paused-leader-old-date.md).
