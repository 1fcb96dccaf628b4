# service-fetch-sends-a-cut-body: a request lost its last byte

**Found by** an independent tester working from specifications and other systems' public reports.

**Showed.** 1250 was sent as 125.

**Cause.** What followed the declared length was dropped.

**Fix.** Anything but line ends there gives 400.

**Test.** `TestARequestThatIsLongerThanItSaysIsNotSent` in `internal/service/outbound`.

**Cost.** None.
