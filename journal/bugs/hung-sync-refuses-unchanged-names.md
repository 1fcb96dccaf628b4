# hung-sync-refuses-unchanged-names: once a sync had taken 20 s, every read was refused

**Found by** an independent review of the design. [An earlier fix](slow-sync-refuses-unchanged-names.md) moved the limit from 2 s.

**Showed.** With its syncs held by `strace`, a box gave 503 for a name that had not changed.

**Cause.** Such a box is not cut off, so it owes the newest version, and it asked nobody whether it had that.

**Fix.** It asks a trusted box, for up to 1.5 s. If the name has not changed it serves it, marked stale, and falls back on no older version.
It still refuses changed and unknown names, listings, redirects, and clients that are ahead of it. It may ask 64 questions a second, each good for 7 s, which covers about 400 names.

**Test.** `TestABoxWhoseSyncsHangServesTheNamesThatHaveNotChangedAndNoOthers` in `lab/e2e/disks`, which fails without the fix.

**Cost.** The first refusal of a changed name there takes 0.5 to 1.5 s.
