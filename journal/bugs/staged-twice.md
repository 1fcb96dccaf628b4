# staged-twice: the fault check's judge blamed a box for a refusal that was right

**Found by** the independent reviews of `903b918`.

**Showed.** `TestSoakWithBuckets` reported a `visible` violation in 1 network of 11 (seed 88117). A cut-off box had answered 503 for
a file of a release, though the file's bytes were on its own floor.

**Cause.** The judge was wrong, and the product right. A deploy's box was paused in mid-upload, so the file was saved twice, and the
release linked the second upload, whose holders were all out of reach. The judge knew copies only by their bytes.

**Fix.** The judge tells a file's uploads apart. The record doesn't say which a release links, so in a fault a read is owed the file
only if each upload that it may link has a copy in reach. One that was collected, or never had a floor, excuses nothing. Nor does any
with no fault in force, or outside a release.

**Test.** `TestOnlyTheUploadThatAReleaseMayLinkIsOwedToAReader` in `lab/faults/judge`, which fails without the fix. Five of its six
scenes are refusals that must still be blamed. The test that first showed the false alarm passes too.

**Cost.** None in the product. A wrong refusal of a twice-saved file goes unseen while only the linked upload is in reach.

**Attack.** An independent check read the change, and found that it excuses only what **Cost** says.
