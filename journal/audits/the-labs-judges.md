# The lab's judges since `3984dbec`

An independent check, by reading each removed line up to `321bb46c`. No rule of a judge was dropped. Two parts of the simulation were looser, and are restored.

| judge | what it lost | verdict |
| --- | --- | --- |
| `lab/faults/judge`, `lab/bench/check`, `lab/scale`'s promises | Nothing. | The same. |
| `lab/promises` | Only names. P58's limit is now 64 held reads in an overload, where it was about 500, in words that no rule reads. | The same. |
| `lab/scale` | Its table of kinds, and a disk that shared whole files. | Stricter: it also compares the voters' work at two sizes. Only the two new scenarios spare voters the publishes. |
| `lab/bench/client` | A read that gets `Tidewater-Retry: later` is not tried at a site-mate. | Stricter: it counts as refused, and the checker gives it no excuse. |
| `lab/faults/thief` | The forged withdrawal of others' announcements, which are no longer passed on. | As strict. It now forges announcements of every copyset, and a push. It has never lied about excerpts. |
| `lab/sim`: leftover files | An empty segment of the log is excused. | As strict: it has no bytes. |
| `lab/sim`: planted bugs | One moved with its code. | Stricter, by three. |
| `lab/sim`: `mayHold` | Any trusted box's having missed a failed upload's end excused every box's file. | **Was looser.** It is again the box's own. |
| `lab/sim`: rot in demand copies | Every block rotted, so rot was never met after an answer had begun. | **Was looser.** Half of the faults now rot one block in 37. |

The sparse rot changed what 300 seeds do, and seed 266 then failed. A floor file that had been removed came back after a power cut, and the start overfilled the disk as it restored a logged copy that had taken its room.
The log now syncs removals first, but only when less room is free than they gave back. The first guess, that it was a removed pack, was wrong, though a pack could do the same, and that removal is now synced too.
Then seed 188 failed. A start on a full disk could not save a logged intent, and dropped it. The file was adopted with no name, and again under its name from another box, which left the first record with no copy.
Such an intent is now kept in memory, and saved when there is room.

## The looser tests of [the earlier check](late-boxes-limits-and-changed-tests.md)

| test | what was mended | what still differs |
| --- | --- | --- |
| `mayHold` | A file whose end was missed goes to a second site only if a rule has erased something since it began. | The ledger keeps one such position, so a network with a busy rule still copies it. The box doesn't know the file's bucket. |
| A stolen stand-in that stalls | The wait is made once. The test has its first limit again, and passes. | |
| One that fetches, deletes and vouches | Nothing. | It asks for two copies. A thief that can get the bytes when asked passes every check, and this test was not at `3984dbec`. |
| An unnamed copy on any box | A rescued copy has three boxes point to it. | The second search finds it, a second later. The first test, which never passed, had the copy tell nobody and the first search find it. That takes asking every box. |

## Rot in the log of small copies
A start stopped at the first bad frame, since a search beyond it could find one that a publisher had planted. Each entry now begins with its segment's random name, so the rest are found, and only the damaged copy is lost.
Damage is a fault unless it is in the last append and looks unwritten: cut short, or with a sector of zeros. A copy that a start has put back, and that fails its sync, no longer counts.
