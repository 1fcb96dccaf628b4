# abandoned-service-call-undoes-a-later-one: a call that was given up undid a confirmed write

**Found by** an independent tester of services and private content.

**Showed.** A slow or paused call committed after its client had saved a newer value elsewhere.

**Cause.** A call's commit had no fence.

**Fix.** A call carries its client's fence. If a name that it writes is newer, the host asks the client's box again, and drops the call unless the client still waits. Of calls that nobody waited for, at one box, the later may replace the earlier, if they ran on one host.

**Test.** `TestCallsCommitOnlyForTheirCallers` in `lab/e2e/services`.

**Cost.** A round trip to the client's box, beside staging, for a contended name. A call that has charged, and whose client has left, is not saved if it is overtaken.
