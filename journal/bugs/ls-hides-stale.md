# ls-hides-stale: `ls` gave an old listing as the truth

**Found by** the independent reviews of `903b918`.

**Showed.** At a box that was cut off, `ls --versions` exited 0 without a version that was 12 s old, though it had been
given a box that had it. That is the command that is advised after an unsure write.

**Cause.** The Go client never looked at a listing's `Tidewater-Stale`.

**Fix.** After a stale page it tries each other box. If none is in touch, the entries are marked and the listing ends with
`ErrStale`, since what it lacks has no entry to mark. `ls` prints them, and fails.

**Test.** `TestAListingComesFromABoxThatIsInTouchOrEndsInAnError` in `client` and `TestLsShowsAStaleListingAndFails` in
`internal/cli`, which fail without the fix. The case prints "the listing was new, marked or refused".

**Cost.** In a cut, `ls` exits 1, and asks every box that it was given.

**Attack.** An independent check reran the case and read the fix for other ways in, and found none.
