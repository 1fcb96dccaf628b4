# cut-off-box-refuses-a-public-bucket: a client stops at the 401 of a box that has not heard that a bucket is public

**Found by** an independent check of the boxes under faults.

**Showed.** A site was cut off, and a private bucket was then made public. 12 s later `tidewater get`, given a box of that site and then one in touch, failed with "bucket is private", in 3 runs of 3. `tidewater watch` ended likewise, in one run.
The JavaScript client has the same rule, and was not tried. Nothing leaks.

**Cause.** The gate in `internal/auth/private` refuses by the box's old setting, with no `Tidewater-Stale`. The clients take any unmarked 4xx for what every box would say.

**Open.** No fix was built. The mend is for a box that is out of touch to mark that refusal stale, since the clients look past those. They could look past every 401, but each bad link would then be shown to every box.

**Test.** `TestAReadOfAPublicBucketLeavesABoxThatStillTakesItForPrivate` in `client`, which is expected to fail. Its boxes are stand-ins, so a mend in the gate needs a test of its own.

**Cost.** None.
