# late-answer-of-a-detached-origin: an origin deleted or replaced objects after it had been taken away

**Found by** an independent tester of the clients and connectors, by reading. It was then shown on real boxes.

**Showed.** Two refreshes were under way when `bucket --origin ''` returned. The origin then answered one with 404 and one with another page. The first name was deleted and the second replaced, for good,
though the guide says that everything which the bucket has then stays.

**Cause.** Only the start of a fetch looked for the origin, and a fetch may take five minutes.

**Fix.** The leader refuses a fetched record for a bucket that has no origin.

**Test.** `TestAnOriginThatHasBeenTakenAwayChangesNothing` in `internal/ledger` fails without the fix. The case passes.

**Cost.** A first read that is under way at that moment gets 503. A leader on an earlier build still takes the record.

**Attack.** Its test fails with the fix undone. On real boxes, an independent check changed the origin during two refreshes, directly and by way of none. The old origin's late 404
was corrected within 11 s. Its late page stayed, as one fetched just before the change would, until a purge or the end of its lifetime. By reading only: the leader goes
by the settings that it has applied, so a fetch may still be ordered just behind the change.
