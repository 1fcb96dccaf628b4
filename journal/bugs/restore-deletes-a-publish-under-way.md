# restore-deletes-a-publish-under-way: boxes that were all put back from backups deleted an acknowledged file

**Found by** an independent tester of the operator's tools.

**Showed.** Six boxes were backed up at different moments under load, and all put back with their credentials. In the tester's two such runs, and in one
of three more, one acknowledged file was deleted and not set aside. In that run it was version 264, on three disks, and the furthest ledger in any backup ended at 263.

**Cause.** It is what [backup-takes-a-publish-for-failed](backup-takes-a-publish-for-failed.md) left open, and a backup under load meets it often. The backups had the bytes, no box had
the commit, and the ticket ended in the restored history. The files' contents were those of a power cut during an upload that failed.

**Fix.** The contents are, but the files are not: the kernel notes when each last changed, and no program can set that back. A trusted box keeps that time of its key file
in `in-place`. If it differs at a start, or `progress` has an older date than its last change, as after a restore that skips unchanged files, the box writes
the setting `put-back/NAME`, and remembers to until it has. Holders treat that as they do a recovery. One restored voter is enough, and the holder need not have been restored.

**Open.** An image of a whole disk brings those times back too, so it leaves no sign. The file is then [kept in doubt](backup-takes-a-publish-for-failed.md) for 30 days, while the floor
has room, and the operator can give the sign at any time in those. The same covers a setting that is written only after the ticket has ended. What is left after that is in the other bug's file.

**Test.** `TestAnUploadThatWasUnderWayWhenEveryBoxWasBackedUpIsSetAside` in `internal/box` and `TestOneVoterThatKnowsItWasPutBackSavesAPublishThatNoBoxHeardOf`
in `internal/ledger` fail without the fix. `TestCredentialsKnowThatTheyWerePutBackUntilThatIsNoted` in `internal/transport/identity` has the two signs.

**Cost.** A new file among a trusted box's credentials, and one entry after a restore. Moving the credentials by a copy, or changing their owner or mode, counts as one. An upload that did fail
across an election just before it is then set aside. A holder on an earlier build ignores the setting.

**Attack.** An independent tester put real boxes back, with three voters and with one, and the file was kept after a copy of everything and after a copy of only
the changed files with their dates. A copy of only the changed files without their dates went unnoticed, and the acknowledged file was deleted from every disk,
in three runs of three.
