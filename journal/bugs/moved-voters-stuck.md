# moved-voters-stuck: two of three voters were renumbered together, and there was never a leader again

**Found by** the independent reviews of `903b918`.

The cause, the fix and the test are those of [voters-at-new-addresses](voters-at-new-addresses.md).

**Attack.** An independent tester reran the case, which passes, and tried nothing else.
