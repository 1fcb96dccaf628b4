# pipelined-write-is-taken-for-abandoned: a client that pipelined and waited got 503

**Found by** a review of the design, and then an independent tester on real processes.

**Showed.** 5 of 5 such writes were refused, with no fault.

**Cause.** Over 1 KiB of unread bytes counted as having left.

**Fix.** Leaving can be hidden only while bytes are still coming, or the receive window is shut, so the box asks the kernel about those. A write whose client may have been answered gives way only to the next on its own connection.

**Test.** `TestAWriteWhoseClientHasSentItsNextAndWaitsTakesEffect` in `internal/httpd/server`.

**Cost.** A look at such a client may take 20 ms. It needs Linux 6.2.
