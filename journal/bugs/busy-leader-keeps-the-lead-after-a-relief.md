# busy-leader-keeps-the-lead-after-a-relief: after one relief, a leader that took every publish stayed for ten minutes

**Found by** an independent tester of how lateness spreads, after the collapse among 4,000 boxes.

**Showed.** Among 4,000 boxes the preload had spent the relief, and the busiest publisher then led until it stalled.

**Cause.** Reliefs and moves for slow commits shared one rest of ten minutes.

**Fix.** The rest is gone. A relief needs a window's count of 30 s, and a spare that takes a quarter as many uploads, which is enough to space them.

**Test.** `TestALeaderThatTakesMostUploadsHandsOverThoughAVoterWasJustRelieved` in `internal/ledger`.

**Cost.** A publisher that keeps moving from voter to voter can cause a change of seats each minute.
