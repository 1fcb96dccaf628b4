# future-date-refuses-a-new-site-mate: a box that kept a date in the future refuses a box that joined while it was off

**Found by** an independent tester of the fix for [future-date-stops-the-ledger](future-date-stops-the-ledger.md).

**Showed.** A box went off while the voters' date was a year ahead. It came back with every trusted box down, and gave 503 for a name that a new site-mate served. It recovered a second after they returned.

**Cause.** A certificate's date is forgiven only in a box that is on the roster, and the newcomer was not yet on this box's.

**Open.** No fix has been tried, since each lets in a box that must be refused. Such a box has a date, a roster that lacks the caller, and a certificate that ran out before that date.
It has just the same if its date is right, and the caller was given a certificate long ago and never enrolled, or joined and left while the box was off. Only the date keeps those out.
- To go by its own clock, when that is earlier, would let one wall clock grant trust.
- To forgive the date while no trusted box is in reach would let any old certificate in during any cut.
- To take the newcomer's word for the date needs a signed date that is later in the log than the box's own. Only the newcomer has that, so the handshake would have to carry entries from a caller that has yet to be let in.

The last is sound, but it is a new protocol at the port that strangers reach. What it would spare needs a majority of the voters' clocks wrong by months, a box that is off just then, and every trusted box down when it returns.

**Test.** `TestKnownIssueABoxWhoseDateIsAheadLetsInANewcomerThatItHasYetToHearOf` in `internal/transport/mesh`, which is expected to fail.

**Cost.** None.
