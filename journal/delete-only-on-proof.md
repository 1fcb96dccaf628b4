# Deleting only on proof

**The problem.** A floor file didn't say what it was, so with no record it could only be hoarded or deleted. Two folders, a 30-day timer, file dates and skipped
terms all guessed whether a restore had happened, and each guess had a case that lost an acknowledged publish. Chunk hashes were only in memory, so one bad chunk in each copy lost a version at the next restart.

**What was built.** A copy has its publisher's signed intent and its chunk hashes. A file with neither a record nor proof is adopted into `lost+found`. [The design](../docs/design/custody.md#deleting-takes-evidence) has the rules.

## Where the sidecar goes

| option | for a million small copies | |
| --- | --- | --- |
| A file beside each copy | 1,000,000 more inodes, 4 GB of blocks, and two more syncs a copy | not tried |
| An extended attribute | no sync more, but a block each on ext4, which also holds only 8 MB's hashes; `cp` drops it | not tried |
| The catalogue's file | lost just when it is needed, with the ledger | not tried |
| **One log, in segments** | about 230 files and 230 MB; one sync, shared, and beside the file's own | chosen |

The log is outside `--disk-mb`, as the catalogue is. A start reads all of it, and memory has a map entry for each copy.

## What it costs a publish

Two networks of three boxes in three sites, one built just before the change and one just after, took publishes in turn. Both were on four cores and one ext4 disk of a busy machine. It is one run.

| publishes | median, ms | 90th percentile, ms | CPU of all three, ms | written to all three disks, KB | sidecar, bytes a copy |
| --- | --- | --- | --- | --- | --- |
| 200 of 4 KB, one at a time | 176.5 → 176.6 | 182.5 → 181.4 | 34.0 → 34.5 | 46 → 60 | 233 |
| 1,280 of 4 KB, 64 at a time | 209.5 → 212.1 | 246 → 263 | 7.3 → 8.2 | 21 → 31 | 234 |
| 30 of 4 MB | 451 → 451 | 478 → 479 | 135 → 135 | 12,053 → 12,068 | 2,224 |

So it is about a block written on each holder, one signature, and some 190 bytes more in each seal. The ledger's entry is unchanged. `go test ./internal/custody/store -bench Seal`
gave 0.9 to 1.4 ms a seal, 16 at a time, with an intent or without. One at a time it gave 1.5 to 3.8 ms, and the machine's noise was more than the difference.

## A released version must not come back

A ticket that outlasted its tenure proves nothing. So a version that was published near an election, and released while its holder was away, would be adopted. The holder could note the commit
in its sidecar, but the holder that misses it is often the leader whose death caused the election. So the catalogue keeps the answers given within three minutes of an election, up to 131,072.
Losing one can only keep a file. A publish that its publisher called off is then deleted too, so only uploads that nobody answered are adopted.

## Files with no intent

Older files have none, and a holder can't make one. Taking any box's word under the upload's own id would let a thief, or a rotten copy, define that upload, and repair would then overwrite the good files.
So such a file gets an id from its bytes. An ordinary box's word is taken only in a network that was upgraded, and for a quarter of its disk. Signing intents for all older versions in the background was
rejected: a history that lacks one of those is from before the upgrade.

## What went wrong

- The first mending asked for verified chunks, so a holder that had lost its hashes could give none. Now the asker verifies.
- In the first 150 seeds of the simulation, 105 uploads were adopted, and one seed failed: rot had spoiled the only copy of an upload that never committed. It is adopted all the same, since another box may yet
  bring a good copy, and shows as lost until it is released. The judge excuses just that.

## What was given up

A rule that a restore from images brings back now deletes its files, where they were kept in doubt for an hour's releases. Nothing on such disks tells that from a power cut. After `recover` or `restore`, rules wait for the operator.

## One file, two offers

A holder with no intent has its file adopted under an id of its bytes. If another holder then showed the intent, the file was listed twice.

| option | verdict |
| --- | --- |
| The holder with no intent waits. | It can't know who the others are, or whether they will return. |
| The second offer is dropped. | The name and headers are lost. |
| The first version is erased. | Three copies would go for one that may be rotten. |
| **The first version takes the intent's name.** | Chosen. It becomes a staged file with one link, as a deploy's is, so no copy moves. The second holder's file becomes one more of its copies. |
