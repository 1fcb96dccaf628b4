# revoke-overlooks-last-copies: `revoke` missed a last copy that had no name, or whose two fellows had both rotted

**Found by** an independent tester, by reading.

**Showed.** In simulated time. A stand-in was made with no leader, and the named holders then died. Or both of a version's other copies had a flipped bit that nobody had read.
Either way the box was found to have no last copy, so `revoke` would have gone ahead without `--force`.

**Cause.** It looked only at the versions that the ledger names the box for. And it had a copy read again only if that would be left alone.
The first fix had the others read for 5 s, and counted what there was no time for. So did the census, even of a copy that would be left alone, if it was under a day old.

**Fix.** It looks at the copies that the box has announced too. Another box's copy counts only once it has been read, and holders are asked again for as long as each answer vouches for something.
So there is one rule, however many copies would be left, and a slow disk makes no last copy up. Who has what is asked after the reading, and the admin's token is checked again.
An announced copy is passed over if three others say that they have a floor without it, or a stolen box could put its revocation off by announcing every version.

**Test.** `TestACopyThatTheLedgerHasYetToNameCanBeALastOne` and `TestACopyIsALastOneIfBothOthersHaveRottedUnseen` in `internal/custody/repair` fail without the first fix.
`TestSlowDisksNeitherHideALastCopyNorMakeOneUp` fails without the second. Its first case is the test that was expected to fail.
`TestALiarCannotPutItsRevocationOffByAnnouncingEveryVersion`, and `TestARevocationEndsWithItsTokenThoughCopiesAreStillBeingRead` in `internal/frontend/admin`, cover what the longer wait could have opened.

**Cost.** A revocation that isn't forced takes as long as the other holders need to read what the box held: minutes for a large box, during which that box is still in. The command waits, and says so every 20 s.
`--force` asks nobody, as before, and is the way to shut a stolen box out at once. An earlier build's command gives up after 30 s, and the revocation goes on without it.
Of several long revocations at once, only the first stands, and the rest must be ordered again. A census's question has one more meaning, which a holder on an earlier build passes over: it still vouches for young copies that it has not read.

**Attack.** Of the first fix only. An independent check spoiled both other copies of a version on real boxes, and revoked the third holder at once, ten times: by flipping bits with the file's time kept, or with one file removed or its box paused.
With that holder dead, the revocation was refused. Otherwise the reading set off a mending, the revocation went ahead, and the version stayed readable; in the five runs that looked, another floor copy was intact by then.
A healthy box was revoked in 0.1 s, and in 2 s with a fellow holder paused. The unnamed copy was not tried on real boxes. Both tests fail without their halves of the fix.
An independent check tried the second fix on real boxes whose reads were slowed. `--force` took 0.03 s during a long reading, and releases and one holder's restart did no harm. Its test fails without it.
But when the holder that had vouched died during the reading, the other's rotten copy was counted unread, and the last one went, in 3 runs of 5 (`revoke-counts-an-unread-copy`).
And when four holders restarted in turn, it was refused for about 90 last copies that were none, in both runs (`revoke-refuses-after-a-restart`). An interrupted command's revocation still landed, 39 s later. No thief or mixed builds were tried.
