# first-box-backup-leads-alone: one voter of five, put back from when it was the only one, led alone

**Found by** an independent tester of the operator's tools.

**Showed.** The first box was backed up, credentials and all, while it was the only trusted one. Four more joined. It was put back, and started in
a cut, or with its ordinary boxes down. It led, said 404 for an acknowledged name, served old and deleted files unmarked, and took an order
that was then lost. When it met the others, all five voters stopped for an operator.

**Cause.** In the first epoch an only voter waited just for the trusted boxes among its seeds, and those had gone back with its credentials.
The silence of every ordinary box was taken for consent. [recovered-box-leads-alone](recovered-box-leads-alone.md) had mended that for later epochs alone.

**Fix.** In every epoch, an only voter leads only once a box in another site has shown a head that its own ledger accounts for. If its roster has
no other site, a site-mate must. Only a box with no other in its roster, and the start that follows a forced recovery, need none. An only voter
gives an ordinary one its grant again with no leader, or one that stopped while joining would wait for it in turn.

**Open.** It still leads if the box that answers has heard nothing since the backup, and no newer one has been heard from by then, or if the backup is
from before any other box joined. All that it can then see is what a true only voter sees after a power cut. To wait for its whole roster would let any one dead box stop
such a voter, and would still fail if all of those had been off since the backup. A sign of a restore is no help: an image leaves none, and a true only voter may be restored too.

**Test.** `TestAnEarlyBackupOfTheFirstBoxDoesNotLeadAlone` and `TestTheOnlyVoterLeadsAgainOnceOneOtherBoxAnswers` in `internal/ledger`, and
`TestAnOrdinaryOneIsTooButOnlyByTheOnlyVoter` in `internal/transport/enrol`, which fail without the fix. `TestNorWithABoxThatHasBeenOffSinceThatBackup` is expected to fail.
On real boxes the tester's case gave 65 wrong answers and stopped publishing. It now gives none, in either form, and publishing goes on.

**Cost.** An only voter that restarts with no such box in reach marks its answers stale, and takes no orders and no new boxes, until one answers. It could not have
taken a publish there anyway. If all are gone for good, it needs a forced recovery. A silent box among those that it asks delays its start by up to 3 s, where it was 1 s.

**Attack.** An independent check saw the three tests fail without the fix, and the tester's case give no wrong answer. On real boxes an only voter led again within 3 s with its far boxes restarted,
emptied or at new addresses, at a new address itself, and with one far box among twelve site-mates. With its only far box dead it took neither a replacement nor a `revoke`, until a forced recovery and a new join token.
It found that **the fix, as first made, could leave an honest network stuck**. If the only far box died while joining, and the voter was restarted with no reboot, each waited for the other, in 3 runs of 3: a box keeps its date
within a boot, and the grant was given again only with no date. After a reboot they did so too if a trusted site-mate had also died while joining, in 2 of 2. The build before got over both.
A trusted box that died while joining met the first of these in both builds. The one older test that was changed was only renamed.
