# power-cut-passes-for-a-restore: after a plain power cut, trusted boxes said that they had been restored

**Found by** an independent tester of the core. [A fix](restore-deletes-a-publish-under-way.md) had caused it.

**Showed.** Three boxes lost their unsynced writes, on real file systems, in three runs of three. The next release's files were then set aside for good, and later deploys were refused for want of room. Nothing was lost.

**Cause.** A box takes `progress` for restored if the kernel's date for it is later than the date inside it. It is synced every 5 s. Any other file's sync makes the first date durable, and not the second.
Earlier tests of a power cut had only killed the processes.

**Fix.** A write that comes over 30 s after the last durable one is synced at once, and after a reboot the dates may differ by that much.
A cut in the moment between such a write and its sync can still give the sign, which only keeps files.

**Open.** So can a volume that loses its unsynced writes and is mounted again with no reboot. To allow the 30 s within one boot too would miss a quick restore, and that can lose a file, where this only keeps some.

**Test.** `TestKnownIssueNorDoesAVolumeThatIsLostWithNoReboot` is expected to fail. The fix has `TestAPowerCutLeavesNoWriteLaterThanTheRecordAllowsFor` and `TestAWriteAfterALongSilenceIsSyncedAtOnce` in `internal/ledger/replica`. The test of the date itself now names a boot.
On real file systems none of three boxes gave the sign in five cuts.

**Cost.** One more sync after a start or an outage. A restore that skips the key file, within 30 s of its backup, is not noticed if a reboot came between. Its uploads are then only [in doubt](backup-takes-a-publish-for-failed.md).

**Attack.** An independent check saw both tests fail without the fix. On real boxes it put back every file, or only the changed ones, with their dates and without. Each was noticed in the same boot, and after a new boot id and 33 s.
With a new boot id and 3 s only the first was, as the cost says. On real file systems no box gave the sign in eleven cuts, some of them just after a start, a pause, an idle spell or 40 s with no leader.
A volume that loses its unsynced writes and is mounted again with no reboot still gives it, in three runs of three. The older test asserts what it did, but now only within one boot, which the fix requires.
