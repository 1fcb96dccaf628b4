# unmounted-volume-takes-publishes: a box saved copies in a bare mount point, where the volume's return hid them

**Found by** an independent tester of the fix for [emptied-under-a-running-box](emptied-under-a-running-box.md).

**Showed.** Three boxes' data volumes were unmounted for 8 s under them. Of 213 versions acknowledged meanwhile, 14 then had no copy that any box could see.
That fix made it worse, as `remount-restarts-on-the-bare-folder` showed: each box started again on the bare folder, as on a lost disk, and three such voters stopped the ledger.

**Cause.** The box knew its disk only by a path, and made missing folders again wherever that led.

**Fix.** The box keeps its data directory open. While the path leads anywhere else it makes no folder, completes no save, and shows a sick disk. It starts
again only if the ledger has been deleted from that directory itself.

**Test.** `TestABoxWhoseVolumeIsAwaySavesNothingInItsPlace` in `internal/box`, which fails without the fix.

**Cost.** One more system call for each save. A box whose volume is swapped for another must be restarted. One that is *started* on a bare mount point still takes that for a new disk.

**Attack.** An independent tester unmounted three voters' volumes under load: with bare mount points the ledger stopped at its next file, went on at their
return, and lost nothing. But where the folder that the data had been copied from was still under the mount, the ledger began its next files there, and after a
restart some 900 acknowledged entries were out of sight and the network answered 503, in 3 runs of 3. The test fails without the fix.
