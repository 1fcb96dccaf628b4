# abandoned-write-follows-a-lingering-one: an abandoned put passed a confirmed one

**Found by** the outside check's rule `fenced`, once, with no trace.

**Showed.** Three clients write one name at one box. U connects first. A connects, sends, and leaves. R is sent and confirmed. U, still waiting, rightly replaces R, and leaves during its own commit. A then became the newest.
On real boxes of `3984dbec` that order did so for 11 names of 24. The checker was right: R was committed after A's client had left, and A's bytes ended up over it.

**Cause.** An unanswered write could replace its box's last commit if that was unanswered too, and from an earlier connection. Nothing asked what that one had replaced.
The model of two boxes reaches this order, but judged a write only against the version just before it.

**Fix.** A box remembers the whole run of unanswered commits: the version that it began on, and its latest connection. A write follows the run only if it could have replaced that version itself.

**Test.** The model in `internal/api/writes` now judges every version since the client left, and failed at once. `TestAnAbandonedWriteDoesNotPassAConfirmedOneBehindAnEarlierUnansweredOne` in `lab/e2e/tools` lost none of 36 names.

**Cost.** One more look-up for each write. In that order U stays the newest, though A's connection is later.
