# abandoned-s3-copy-takes-a-later-source: a copy that its client had left published a later, private version

**Found by** an independent check.

**Showed.** A copy lay at a paused box. Its client left, and the source was then given private bytes. The box woke, and copied those to a public bucket.

**Cause.** The fence covered only the name that a copy writes.

**Fix.** `refuseLaterSource` tests the source's version against the same fence, for whole copies and parts.

**Test.** `TestAnAbandonedCopyTakesNoSourceThatWasWrittenAfterItsClientLeft`.

**Cost.** A copy that a pause held up gets 503 if its source was written meanwhile.
