# power-cut-passes-for-a-restore: after a plain power cut, trusted boxes said that they had been restored

**Found by** an independent tester of the core. [A fix](restore-deletes-a-publish-under-way.md) had caused it.

**Showed.** Three boxes lost their unsynced writes, on real file systems, in three runs of three. The next release's files were then set aside for good, and later deploys were refused for want of room. Nothing was lost.

**Cause.** A box takes `progress` for restored if the kernel's date for it is later than the date inside it. It is synced every 5 s. Any other file's sync makes the first date durable, and not the second.
Earlier tests of a power cut had only killed the processes.

**First fix.** The dates were allowed to differ by 30 s after a reboot. A volume that lost its unsynced writes, and was mounted again with no reboot, still gave the sign.

**Fix.** The sign is gone, with all that read it. Files are [deleted only on proof](../delete-only-on-proof.md), by the same rules after a power cut as after a restore.

**Test.** `TestAnElectionOrphansOnlyTheUploadsThatGotNoAnswer` in `internal/ledger`.
