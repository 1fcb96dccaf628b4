# scrub-reads-the-cache: a copy that stayed in memory was never checked on its medium

**Found by** the independent reviews of `903b918`.

**Showed.** It was among the documented limits. A popular file could rot unseen until a reboot, and its holder vouch for it while another let go.

**Cause.** The scrub, `fsck` and a witness all read through the page cache.

**Fix.** On Linux `Floor.Verify` first has the kernel drop the file's pages. The read brings them back.

**Test.** `TestVerifyReadsTheMediumThoughTheFileIsInMemory` in `internal/custody/store`, which fails without the fix. It is skipped on a file system with no device.

**Cost.** Every verification is a read of the disk: 0.4 MB/s for the scrub, and three copies' worth for each move. A reader that comes in that moment waits for the disk too.

**Attack.** An independent check saw the test fail with the drop taken out, and ran it 250 times with it. It tried nothing else.
