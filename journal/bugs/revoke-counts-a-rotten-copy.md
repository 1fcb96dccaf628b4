# revoke-counts-a-rotten-copy: `revoke` took a last intact copy, and the loss was never shown

**Found by** an independent tester of the operator's tools.

**Showed.** One copy had a flipped bit that nobody had read. Its two other holders were revoked in a row, without `--force`. Reads then got 503, and `floor_versions_lost` was 0 everywhere.

**Cause.** The holders answered from memory. And a box that had a file for a version, even a condemned one, never asked whether that version was lost.

**Fix.** A copy that a revocation would leave alone must be read again by its holder, as for a deploy. A box whose file is rotten looks for the other copies, as one with no file does.

**Test.** `TestACopyIsALastOneIfTheOnlyOtherHasRottedUnseen` and `TestAVersionWhoseCopiesHaveAllRottedIsShownAsLost` in `internal/custody/repair`, which fail without the fix.

**Cost.** A revocation soon after another may wait 12 s more. What a holder has no time to read in 5 s counts only if it came in the last day, so such a revocation may be refused until the repair is done.
Where two other copies would be left, [they are read as time allows](revoke-overlooks-last-copies.md).

**Attack.** An independent tester read the change, found no fault in it, and saw the first test fail without it.
On real boxes the same check missed last copies on the box that was being revoked, if they had just been unreadable, or if it was still fetching its ledger.
