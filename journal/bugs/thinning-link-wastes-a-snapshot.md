# thinning-link-wastes-a-snapshot: when a link thins during a snapshot, most of what crosses it for minutes is thrown away

**Found by** an independent check of the fix for [slow-snapshots](slow-snapshots.md).

**Showed.** Two real boxes of one site were taking a snapshot of 21 MB when their link fell from 12 to 0.4 Mbit/s. They gained 26 pages in the next 240 s,
where it carries 91. On a link that thin from the start they gained 55. It costs only time.

**Cause.** The window is wide when the link thins, so its 16 pages time out together. Each is at once asked for again from the next source, whatever the window
is by then. A site-mate's questions time out too, and it then fetches for itself.

**Fix.** No single question has a time limit any more. A source is left only when it has given no page for 15 s, so what a link has queued still arrives, and a mate waits
while its site's fetch moves. One loop asks for every page, repeats included, under one window. Closing the window at each timeout had been tried, and gained nothing.

**Test.** `TestALinkThatThinsDuringASnapshotCarriesMostPagesOnce` in `internal/ledger` needs three quarters of what the link carries. It got a third before.

**Cost.** A stolen source that spaces its pages can hold up one window for 15 s a page.
