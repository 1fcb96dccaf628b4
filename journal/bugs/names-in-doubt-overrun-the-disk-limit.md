# names-in-doubt-overrun-the-disk-limit: the names beside files in doubt took a box a third beyond `--disk-mb`

**Found by** an independent check of [the fix](recovery-resumes-a-lifted-retention.md) that made it follow a power cut.

**Showed.** 10,000 files of 3 KB were published again under `retain --versions 1` after a power cut. `floor/` and `in-doubt/` took 134 MB of a limit of 100.

**Cause.** Each such file has a `.name` beside it, which takes a block that nothing was charged for. So had those in `set-aside/`.

**Fix.** A file in either folder is charged for its note too.

**Test.** `TestTheNameBesideAFileIsChargedItsBlock` in `internal/custody/store`, which fails without the fix. Four tests there that count to the byte now count the notes too.

**Cost.** Half as many small files fit in doubt, and each costs one more `stat` when it arrives and at a start. At the limit, publishes slowed from 355 to 132 a second.

**Attack.** An independent check reran the case: the two folders took 100 MB of 100. At the limit, publishes ran at 132 a second, against 355 on `3bf9247d`, which had nothing in doubt (one run each, on shared cores).
By reading, each time that files make way, all those in doubt are sorted. The new test fails with the fix undone. The changed ones are as strict: they still count to the byte, and expect the same files to stay.

**Since then,** [deleting only on proof](../delete-only-on-proof.md) has replaced `set-aside/`, `in-doubt/` and the signs of a restore, and their tests.
