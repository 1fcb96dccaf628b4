# thinning-link-wastes-a-snapshot: when a link thins during a snapshot, most of what crosses it for minutes is thrown away

**Found by** an independent check of the fix for [slow-snapshots](slow-snapshots.md).

**Showed.** Two real boxes of one site were taking a snapshot of 21 MB when their link fell from 12 to 0.4 Mbit/s. They gained 26 pages in the next 240 s,
where it carries 91. On a link that thin from the start they gained 55. It costs only time.

**Cause.** The window is wide when the link thins, so its 16 pages time out together. Each is at once asked for again from the next source, whatever the window
is by then. A site-mate's questions time out too, and it then fetches for itself.

**Open.** Closing the window to one page at each timeout was tried, and not kept. Real boxes gained 41 and 30 pages in two runs, and the simulated ones 32, as without it:
the window holds back only pages that have not been asked for yet.

With ten times as long allowed for an answer, the simulated link wastes nothing, but a stolen source could then hold each window up for that long. A mend has to put
repeated questions under the window too, and keep a mate waiting on its site's fetch without letting a stolen mate stall it. That was not built.

**Test.** `TestALinkThatThinsDuringASnapshotCarriesMostPagesOnce` in `internal/ledger` skips while under three quarters of what the link carries is gained. It is now 22 to 32 pages of 92.

**Cost.** None, since nothing was changed.
