# future-date-refuses-a-new-site-mate: a box that kept a date in the future refuses a box that joined while it was off

**Found by** an independent tester of the fix for [future-date-stops-the-ledger](future-date-stops-the-ledger.md).

**Showed.** A box went off while the voters' date was a year ahead. It came back with every trusted box down, and gave 503 for a name that a new site-mate served. It recovered a second after they returned.

**Cause.** A certificate's date is forgiven only in a box that is on the roster, and the newcomer was not yet on this box's.

**Fix.** The box needed a signed sign that the caller is a member by entries which it lacks. The certificate now carries that: the ledger's position when it was issued.
A box that is short of that position forgives the date, as it would once it had caught up so far. To go by its own clock would let one wall clock grant trust,
and to forgive every date in a cut would let in any box that has left.

**Test.** `TestABoxWhoseDateIsAheadLetsInANewcomerThatItHasYetToHearOf` in `internal/transport/mesh`, and `TestABoxThatHasLeftTheRosterIsRefusedOnceItsCertificateHasRunOut` for the other side.

**Cost.** About 20 bytes in a certificate. Until it catches up, a box lets in one that joined and left while it was off, however long ago. Certificates from earlier builds name no position until they are renewed.
