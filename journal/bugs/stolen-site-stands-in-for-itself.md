# stolen-site-stands-in-for-itself: honest holders choose a stolen holder's site-mate for its copy, and then count both

**Found by** the developer of the fix for [holder-sponsors-accomplices](holder-sponsors-accomplices.md), in attacking it.

**Showed.** In simulated time. A whole site is stolen. Its holder falls silent, is replaced by its site-mate, and comes back. An honest holder then
dies and is not replaced, which leaves one real copy.

**Cause.** Nobody sponsors falsely. The honest holders choose the site-mate themselves, to keep the copy near its readers, and the floor allows two copies in one site.

**Open.** Lineages don't help, since the choice is an honest one. To count one box of each site would leave a network of two sites with no floor. No
other attempt was made. It takes two stolen boxes in one site, and then the loss of both honest holders before they are revoked.

**Test.** `TestAStolenSiteCannotHaveMoreOfItsBoxesCounted` in `internal/custody/repair`, which is expected to fail.

**Cost.** None.
