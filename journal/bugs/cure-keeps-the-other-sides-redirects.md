# cure-keeps-the-other-sides-redirects: after the cure for two ledgers, boxes went on applying the given-up side's rules

**Found by** an independent tester of the operator's tools.

**Showed.** Both sides had deployed rules to one bucket, at the same position. After the cure, one side's boxes redirected by the given-up rules, unmarked, until they restarted.

**Cause.** Parsed rules were kept under their position, which two histories may share. It is a sibling of [cure-serves-the-other-sides-bytes](cure-serves-the-other-sides-bytes.md).

**Fix.** They are kept under their text.

**Test.** `TestTheRulesOfAHistoryThatWasGivenUpAreNotTakenForThoseAtTheSamePosition` in `internal/frontend/web`, which fails if they are known by position. The case passes.

**Cost.** A read at a site with rules compares up to 48 KiB.

**Attack.** An independent tester read the change, and found nothing. On real boxes each of several deploys changed the rules at once; two ledgers were not tried.
