# lowered-limit-is-not-reached: a box stayed over a `--disk-mb` that had been lowered

**Found by** an independent check.

**Showed.** One of six boxes had 21 MB of floor copies, and was restarted with `--disk-mb 10`. The others were a fifth full. After 150 s it still had them all, though "a box stays within `--disk-mb`".

**Cause.** A box rightly keeps the copies that it finds at a start. Only evening out would have moved them, and that waits for an hour after a start unless boxes have come or gone.

**Fix.** A box whose floor is over its limit hands on the excess, by ordinary moves, to the boxes that a repair would choose. Where no box can take a copy, or there is no leader, it keeps it: the floor comes first.

**Test.** `TestABoxWhoseLimitIsLoweredHandsOnWhatIsOverAndNoMore` and `TestABoxWhoseLimitIsLoweredKeepsWhatNoOtherCanTake` in `internal/custody/repair`.

**Cost.** It is over for up to 75 s, the time for the excess at 1 MB/s, and 10 s more. One that can hand nothing on tries 16 copies about every 30 s.

**Attack.** An independent check lowered three of six real boxes at once, with and without kills and cuts, and two where the others had too little room. No floor was short in some 2,700 looks at stopped boxes, and the copying came to rest in each run.
Under the faults 412 copies were made for 261 that had to go. A file system that was too small for 100 s moved nothing, nor did a limit that was mistyped for 20 s.
With files of 100 bytes a box gave 221 where 176 would do, since the excess is counted in blocks and what is leaving in bytes.
