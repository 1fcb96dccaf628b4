# half-joined-box-stops-the-founder: a second trusted box that died while joining stopped the first at its next restart

**Found by** the independent reviews of `903b918`.

**Showed.** The first box waited for the second to answer, and the second, which had no certificate, for the first to lead.

**Cause.** An only voter waits for every trusted box in the roster, and every grant needed a leader, even one that had been given
before.

**Fix.** With no leader, an only voter still gives the grant again to an applicant that has a good token, and proves a key that the roster
already has as a trusted box's. Nothing is written, and nobody gains anything that the ledger had not granted.
It does the same for an ordinary one, since [it may wait for that too](first-box-backup-leads-alone.md).

**Test.** `TestATrustedBoxThatIsEnrolledAlreadyIsGrantedWithNoLeader` in `internal/transport/enrol`, which fails without the
fix. The case prints "it joined".

**Cost.** None.

**Attack.** An independent check read who gets a grant with no leader, and found nobody who had not been given one before.
It saw the test fail with the fix taken out, and the case pass.

**Since.** That fix and its test are gone. The first box of a new network [waits for nobody](../three-to-five-voters.md).
