# revoke-counts-an-unread-copy: `revoke` took a last intact copy, when the holder that had vouched died during the reading

**Found by** an independent check of the fix for [revoke-overlooks-last-copies](revoke-overlooks-last-copies.md), which missed it.

**Showed.** One of a version's other holders vouched at once, and was killed. The other's copy had rotted unseen. The revocation went ahead in 3 runs of 5, and no running box had an intact copy.

**Cause.** It was enough that some box had vouched, and that some box answered afterwards. They need not have been the same.

**Fix.** A copy counts only if the box that read it still has it after the reading. The rest are read again, for as long as they get fewer. The box's versions are listed anew each time.

**Test.** `TestACopyThatWasReadCountsOnlyWhileItsHolderAnswers` in `internal/custody/repair` fails without the fix. The case passed four runs of four.

**Cost.** An unforced revocation asks who has what at least twice.

**Attack.** An independent check revoked a real box under publishes, with one other copy rotten, and the third's holder wiped, paused, restarted or revoked during the reading. Each revocation went through, and every version kept an intact copy.
