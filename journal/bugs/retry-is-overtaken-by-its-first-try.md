# retry-is-overtaken-by-its-first-try: a put that was sent again after its leader was killed got 503

**Found by** CI, in which `TestRestartingEachBoxInTurnFailsOnlyThePublishesAtABoxThatIsKilled` failed about 1 time in 25, as on 0.4.0.

**Showed.** The retry got "another change came first".

**Cause.** The leader was killed once the other voters had its put. The retry arrived before the election, which held it up for over half a second, and so
[fixed its fence](k18-abandoned-put-undoes-a-later-one.md). The new leader then committed the first try, which was newer than that fence.

A marked retry fared no better, though it should get the first answer. The ledger's gate would have known it for a repeat. But the leader turns a write back with no entry
if its fence is too old, and did not look at the mark first.

**Fix.** The leader looks at the mark, so a marked retry gets the first try's 201. No entry's effect changes.

An unmarked retry still gets the 503 that the docs promise. The box can't tell the first try from a write that the client sent elsewhere after giving this one up.

| not built | why |
| --- | --- |
| Let a write replace a version with the same bytes. | It would replace a version from after its client left, with that version's tags and ETag. |
| Let it replace what its box's earlier process proposed. | No record says who proposed it, and a retry at another box would gain nothing. |

**Test.** `TestAMarkedRetryThatAnElectionHoldsUpIsKnownForARepeat` failed 10 times of 10. `TestARetryThatAnElectionHoldsUpDoesNotReplaceItsFirstTry` shows the 503.
The test of rolling kills was older than that rule, and forbade it. It now allows one such 503, only for a name whose try a kill cut short, and only if the name then has that try's bytes.

**Cost.** Such a repeat takes an entry, as other repeats do.
