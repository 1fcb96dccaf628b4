# missing-names-cost-the-ledger-its-leader: 404s starved the voters

**Found by** a run of 4,000 boxes, and then an independent tester of venues, with 39.

**Showed.** In a minute the ledger lost its leader 9 times, and made 3 of 60 publishes.

**Cause.** Each box sent 20 rounds a second however late the answers were, and sent late ones twice.

**Fix.** Rounds are paced by their waits, and late ones are hedged as one. Alone that gave 6 losses and 40 publishes: a closed loop still fills the processor. So a trusted box whose timers run late now says so, and ordinary boxes wait for the regular renewal. In four runs that gave 51 to 59 publishes, and one change of leader each. Where the logs were read, that was a handover of under 0.2 s. The voters got almost no challenges after the first seconds.

**Test.** `TestConfirmationsThatAreLateOrFailCostTheVotersNoMoreThanPromptOnes`, `TestBelowAStrainedLeaderConfirmationsStillComeAndCostTheVotersLittle`.

**Cost.** Below a strained voter a 404 takes up to a second. A stolen parent can cause the same.
