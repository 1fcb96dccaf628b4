# cut-off-box-refuses-a-public-bucket: a client stops at the 401 of a box that has not heard that a bucket is public

**Found by** an independent check of the boxes under faults.

**Showed.** A site was cut off, and a private bucket was then made public. 12 s later `tidewater get`, given a box of that site and then one in touch, failed with "bucket is private", in 3 runs of 3. `tidewater watch` ended likewise, in one run.
The JavaScript client has the same rule, and was not tried. Nothing leaks.

**Cause.** The gate in `internal/auth/private` refuses by the box's old setting, with no `Tidewater-Stale`. The clients take any unmarked 4xx for what every box would say.

**Fix.** A box that is out of touch marks that refusal stale, and the Go client looks past those. To look past every 401 would show each bad link to every box.

**Test.** `TestARefusalIsMarkedStaleOnlyByABoxThatIsOutOfTouch` in `internal/auth/private`, and `TestAReadOfAPublicBucketLeavesABoxThatStillTakesItForPrivate` in `client`.

**Cost.** In a cut, a bad link is tried at each box.
