# wrong-clock-locks-out-the-aws-sdk: a box talked Amazon's SDK into a time that it then refused

**Found by** an independent tester of wrong clocks.

**Showed.** At a box whose clock was an hour slow, every write after the first got 403.

**Cause.** Signatures went by the voters' date, and the `Date` header by the box's clock. The SDKs sign by that header.

**Fix.** The S3 port's `Date` is the voters'.

**Test.** `TestAnAnswersDateIsTheOneThatSignaturesAreTestedBy`.

**Cost.** That header is formatted for each S3 answer.
