# false-overload: an idle box took its own waiting for a flood

**Found by** the independent reviews of `903b918`.

**Showed.** With no fault, a box refused 237 of 300 riders who asked for a new name whose origin took over a second.

**Cause.** The time for which a request had lain in its socket was worked out when the gate first asked, and so included the seconds for
which the box had held it.

**Fix.** The fast path notes when it read the request, and leaves out the time since (`express/watch.go`).

**Test.** `TestTheTimeThatAReadIsHeldWasNotSpentInItsSocket` in `internal/httpd/express`, which fails without the fix. The case passes.

**Cost.** One more reading of the clock for each request.

**Attack.** An independent check read the fix and reran the case, and found nothing.
