# long-ticket-outlasts-its-refusal: a refusal was forgotten before its ticket could be judged

**Found by** an independent review of the design.

**Showed.** By reading, and in a test of the catalogue: a refused write from the back of a long line could be adopted after an election.

**Cause.** Verdicts were kept for tickets of 17 ticks, and a line adds up to 52.

**Fix.** From format 5 they are kept for 72.

**Test.** `TestARefusalWithTheLongestTicketIsRememberedAcrossAnElection`, in `internal/ledger/catalog`.

**Cost.** More verdicts after an election, within the same bound.
