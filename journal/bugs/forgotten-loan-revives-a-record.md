# forgotten-loan-revives-a-record: a box that had said a name was gone could go back to its old record

**Found by** an independent tester, by reading.

**Showed.** Only in a test. A box that is behind keeps a loan which says that a name has no record, since the lender has forgotten its deletion. The box's own
catalogue has the name as published. If the box's settings are not those of the loan, the ledger gave reads neither the loan nor a refusal, so they would go by the old record.

**Cause.** A loan on other settings is of no use, and the read is refused if the loan shows the box's own record to be old. That was judged by the loan's version, and this loan has none.
The same mistake in `withLoans.Newest`, which the tester named, had been mended already.

**Fix.** A loan with no version shows a record to be old if the box has the name as published.

**Test.** `TestAKeptLoanOfAForgottenNameRevivesNoOldRecordWhenTheSettingsChange` in `internal/ledger`.

**Cost.** Such a read gets 503 until the catalogue has caught up.

**Attack.** An independent tester read the change, and found nothing. Its test fails without it. Nothing was run on real boxes.
