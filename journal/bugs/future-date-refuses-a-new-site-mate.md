# future-date-refuses-a-new-site-mate: a box that kept a date in the future refuses a box that joined while it was off

**Found by** an independent tester of the fix for [future-date-stops-the-ledger](future-date-stops-the-ledger.md).

**Showed.** A box went off while the voters' date was a year ahead. It came back with every trusted box down, and gave 503 for a name that a new site-mate served. It recovered a second after they returned.

**Cause.** A certificate's date is forgiven only in a box that is on the roster, and the newcomer was not yet on this box's.

**Open.** No fix has been tried. To such a box the newcomer looks like one that left long ago, which must be refused.

**Test.** `TestKnownIssueABoxWhoseDateIsAheadLetsInANewcomerThatItHasYetToHearOf` in `internal/transport/mesh`, which is expected to fail.

**Cost.** None.
