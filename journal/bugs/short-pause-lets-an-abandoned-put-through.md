# short-pause-lets-an-abandoned-put-through: a put behind a proxy that stayed undid a deletion

**Found by** an independent tester of the gate.

**Showed.** It did so after a pause of 1.3 s at an idle box, and with a body of 1 MB after one of 5 s.

**Cause.** An idle box noticed only a long silence. And a request was dated by the end of its body, which the pause itself had held up.

**Fix.** The box looks for a pause four times a second, and a request is dated by its header.

**Test.** `TestAnIdleBoxNoticesAPauseOfASecond` in `internal/api/contact`.

**Cost.** A long upload that spans an outage gets 503 if its name has been written since.
