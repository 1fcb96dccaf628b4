# thief-fills-every-floor: one stolen box had every other fill its disk with floor copies

**Found by** the independent reviews of `903b918`.

**Showed.** A stolen box that held nothing ordered copies of every version from every box. Disks went from 35% to 95% in 10 s, publishes got 507, and
a repair found no room.

**Cause.** A box made any copy that any other asked for, with as much of its disk as the asker chose.

**Fix.** A recruit asks the holders itself, and `rules.Order` judges what it hears. It refuses if the floor is whole and no named holder is moving. A
named asker counts as a holder whatever it says, so it can't make its own versions seem short. What can't be confirmed, which is a move, or a repair
where neither box is named, is done on credit: any one asker's may take a tenth of the disk, until they have settled.

**Test.** `TestAThiefsOrdersTakeAtMostATenthOfAnyDisk` in `internal/custody/repair`, which fails without the fix, and
`TestARecruitGoesByWhatItHearsItself` in `internal/custody/rules`. The case prints "publishing and repair went on".

**Cost.** A round trip before most copies, and up to 2 s if a holder has just died. A drain gives any one box a tenth of its disk in about 15 s. With
no leader, a holder that has no name can have only that much made on each box. A named holder is still believed about a floor that is really short, so
a thief can have those of its own versions copied widely until they are repaired.

**Attack.** An independent check drained a box beside a dead holder, a thief and a broken link, and found [credit-stalls-drain](credit-stalls-drain.md),
which is fixed. With no fault, moving three quarters of a disk to one box took 117 s.
