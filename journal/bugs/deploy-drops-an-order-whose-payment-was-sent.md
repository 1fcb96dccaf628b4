# deploy-drops-an-order-whose-payment-was-sent: an order was paid for and not saved

**Found by** an independent tester of guards and services.

**Showed.** With no fault. A deploy added an unrelated redirect while a call waited for its upstream, and the call was told that nothing was written.

**Cause.** A call rested on its site's rules until its commit. One member's changed route could also end its whole group, as in doubt.

**Fix.** Once a call has sent a request it rests only on its token (`service/sent.go`): not on its rules, host name or link, or on its bucket's being public. It waits for room in the queue, where others are refused. A group with a changed route is formed again.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`: "a call that has sent a request is saved, however it came".

**Cost.** Such a call may write to a bucket that has just lost its host name. The end of its token still stops it, since promise 6 says so.
