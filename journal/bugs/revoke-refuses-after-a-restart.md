# revoke-refuses-after-a-restart: a long revocation was refused for last copies that were none

**Found by** an independent check of the fix for [revoke-overlooks-last-copies](revoke-overlooks-last-copies.md), which caused it.

**Showed.** Other holders restarted during the reading. `revoke` said that the box had the last copy of 98 versions, and pointed to `--force`. Every version had three.

**Cause.** A holder that failed one question was not asked again. And the 15 s for a second look ran from before the reading.

**Fix.** What is unread is [read again](revoke-counts-an-unread-copy.md), and the 15 s begin after the first look. An order that a `--force` has overtaken now succeeds, and an interrupted command says that the order may go on.

**Test.** `TestARevocationLooksAgainHoweverLongItsFirstReadingTook` in `internal/frontend/admin` fails without the fix. The case passes. The overtaken order was seen only in that case, and the interrupted command's words have no test.

**Cost.** A refusal may take a second reading.

**Attack.** An independent check reran the case, and revoked real boxes under publishes while another holder was restarted, wiped, paused or revoked. None of the five orders was refused. The longest took 58 s.
