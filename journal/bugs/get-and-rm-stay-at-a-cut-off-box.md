# get-and-rm-stay-at-a-cut-off-box: commands stayed at a box that was out of touch

**Found by** an independent tester of the clients.

**Showed.** `get` gave an old version, and `rm` and `put` failed, though the second URL's box was in touch. Orders did the same.

**Cause.** A stale answer is an answer, and a write may not move on once it has been sent.

**Fix.** A command with several URLs first finds one whose box is in touch, and begins there.

**Test.** `TestCommandsPassOverABoxThatIsOutOfTouch` in `internal/cli`.

**Cost.** One more request for a command with several URLs, and up to 6 s when no box is in touch.
