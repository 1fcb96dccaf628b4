# stopped-voting-is-no-error: a voter whose seat had been given away logged an error

**Found by** the large runs.

**Showed.** `stopped voting`, with "it was lost meanwhile", in the rehearsals for 4,000 boxes. The box had a new seat within seconds.

**Cause.** A voter that returns may hear of the change between its look at the seats and its taking one. That is an ordinary end.

**Fix.** It is not logged. The box goes on as before.

**Test.** None: only a line of the log has changed.

**Cost.** None.
