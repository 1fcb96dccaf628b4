# false-queue-holds-a-read: a stolen box can have its site-mates' reads in a cut wait 30 s

**Found by** an independent review of the fix for [burst-on-real-tcp-gets-old](burst-on-real-tcp-gets-old.md), which caused it.

**Showed.** SECURITY.md allows a thief to hold a read for nearly 10 s. In simulated time, a box in a site that was cut off kept reporting a queue on the uplink.
Its site-mate's read then got the old version, right and marked stale, but only after 30 s. A client with less patience gets nothing.

**Cause.** One box's connections can take a whole uplink, so a box believes a site-mate who says that the holders' silence is a queue. It has nothing to check that against.

**Open.** Ignoring the length that a report gives was tried. This bug's test then passed, and `TestABoxBehindItsSiteMatesLongQueueGetsTheNewestVersion` got an old version after 7 s, with no fault.
Believing a report for under 10 s would give the old version with no fault at all, whenever an honest site-mate's queue is longer. That is the wrong answer that
the report was added to prevent, and it is worse than this wait. A report would have to carry something recent from beyond the site, which a thief in a cut can't have.
Signed freshness is such a thing, but it waits in the same queue. A chunk that passes its hash is not, since the thief may have had it before the cut.

So for one read no fix is possible: a box whose site-mate has taken all of the link sees just what it sees in a cut beside a thief, and must wait in both or fall back in both.
It waits 30 s, and is then refused, since [an honest queue can be longer](long-burst-gives-old-versions.md).
It could stop believing reports once it has itself heard no other site for 30 s, which would spare the later reads of a long cut. But an honest site-mate's downloads can last longer than that, and its
neighbours would then get old versions at once, with no fault. Nor would it help in a cut that leaves any site in reach. Revoking the thief ends it.

**Test.** `TestKnownIssueAFalseReportOfAQueueHoldsAReadForUnderTenSeconds` and `TestKnownIssueASiteMateThatReportsAQueueInACutOnlyDelaysTheOldVersion`, in `internal/read/delivery`, are expected to fail.

**Cost.** None.
